// Several datapaths on a network in virtual time, with an ideal control plane, for tests and fuzzers.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "datapath/datapath.h"
#include "lease/timings.h"
#include "packet/builder.h"
#include "policy/testing/changes.h"

namespace epochwall::datapath::testing {

using packet::Bytes;

inline constexpr Endpoint kVmAddress{0x7f000001, 7001};

inline Endpoint GetTunnelAddress(size_t host_index) { return {static_cast<uint32_t>(0x7f010001 + host_index), 6081}; }
inline uint64_t GetHostNumber(size_t host_index) { return 9000 + host_index; }

inline proto::Change PutHost(size_t host_index, bool is_draining = false) {
  proto::Change change;
  proto::Host& host = *change.mutable_put_host();
  host.set_number(GetHostNumber(host_index));
  host.set_host_id("host-" + std::to_string(host_index));
  host.set_tunnel_address(GetTunnelAddress(host_index).ToString());
  host.set_machine("machine-" + std::to_string(host_index));
  host.set_draining(is_draining);
  return change;
}

struct TunnelSend {
  size_t source = 0;
  size_t destination = 0;
  Bytes bytes;
};

struct Delivery {
  size_t host_index = 0;
  Instant deadline;
  Bytes frame;
};

class Fleet {
 public:
  struct Host final : Output {
    uint8_t* ReserveTunnel(Endpoint peer, size_t size, uint32_t) override {
      const TunnelSend send{index, peer.address - GetTunnelAddress(0).address, Bytes(size)};
      return fleet->in_flight_.emplace(fleet->now_ + fleet->latency, send)->second.bytes.data();
    }
    uint8_t* ReserveVm(Endpoint, size_t size, uint32_t, Instant deadline) override {
      return fleet->deliveries_.emplace_back(Delivery{index, deadline, Bytes(size)}).frame.data();
    }

    Fleet* fleet = nullptr;
    size_t index = 0;
    bool has_relay = true;
    Duration wall_clock_error{};
    policy::Store store;
    lease::LeaseSet leases;
    std::unique_ptr<conntrack::MemoryStorage> storage;
    std::unique_ptr<Datapath> datapath;  // Null while the switch is down.
  };

  explicit Fleet(size_t host_count, uint32_t max_entries = 100'000) : hosts_(host_count) {
    config.max_entries = max_entries;
    std::vector<proto::Change> changes;
    changes.reserve(host_count);
    for (size_t index = 0; index < host_count; ++index) changes.push_back(PutHost(index));
    Commit(0, changes);
    for (size_t index = 0; index < host_count; ++index) {
      hosts_[index].fleet = this;
      hosts_[index].index = index;
      Wipe(index);
      Start(index);
    }
    Run(50ms);
  }
  Fleet(const Fleet&) = delete;
  Fleet& operator=(const Fleet&) = delete;

  // Applies the changes at once on every running host that has its relay.
  Epoch Commit(uint64_t scope, const std::vector<proto::Change>& changes) {
    log_.push_back(policy::testing::MakeDeltas(scope, changes));
    for (Host& host : hosts_) CatchUp(host);
    return log_.size();
  }
  void SetRelay(size_t index, bool is_reachable) {
    hosts_[index].has_relay = is_reachable;
    CatchUp(hosts_[index]);
    Renew(hosts_[index]);
  }

  void Kill(size_t index) {
    hosts_[index].datapath.reset();
    hosts_[index].leases = {};
  }
  // Kills the switch and replaces its state file.
  void Wipe(size_t index, packet::ByteSpan content = {}) {
    Kill(index);
    hosts_[index].storage =
        std::make_unique<conntrack::MemoryStorage>(Datapath::GetMaxStorageSize(config.max_entries), content);
  }
  void Start(size_t index) {
    Host& host = hosts_[index];
    config.host_id = "host-" + std::to_string(index);
    config.tunnel_address = GetTunnelAddress(index);
    ++config.seed;
    host.datapath = std::make_unique<Datapath>(config, host.store, host.leases, *host.storage, host, GetTime(index));
    SetRelay(index, host.has_relay);
  }
  Bytes CopyStateFile(size_t index) const {
    const std::span<uint8_t> bytes = hosts_[index].storage->GetBytes();
    return {bytes.begin(), bytes.end()};
  }

  void SendFrame(size_t index, packet::ByteSpan frame, Endpoint source = kVmAddress) {
    const Datagram datagram{source, frame};
    if (hosts_[index].datapath) hosts_[index].datapath->ProcessVmFrames(GetTime(index), {&datagram, 1});
  }
  void SendTunnel(size_t index, packet::ByteSpan bytes) {
    const Datagram datagram{{}, bytes};
    if (hosts_[index].datapath) hosts_[index].datapath->ProcessTunnelDatagrams(GetTime(index), {&datagram, 1});
  }
  std::vector<Delivery> TakeDeliveries() { return std::exchange(deliveries_, {}); }

  void Run(Duration duration) {
    const Instant end = now_ + duration;
    for (Instant next = GetNextEventTime(); next <= end; next = GetNextEventTime()) {
      now_ = std::max(now_, next);
      RunDueEvents();
    }
    now_ = end;
  }

  Instant now() const { return now_; }
  Time GetTime(size_t index) const {
    return {now_, WallTime(now_.time_since_epoch() + 500'000h + hosts_[index].wall_clock_error)};
  }
  Host& GetHost(size_t index) { return hosts_[index]; }
  Datapath& GetDatapath(size_t index) { return *hosts_[index].datapath; }

  Config config{.cluster_id = "test", .keys = {{1, {42}}}};
  Duration latency = 1ms;
  // Sees every tunnel datagram on arrival, and returns false to lose it.
  std::function<bool(const TunnelSend&)> filter;

 private:
  void CatchUp(Host& host) {
    while (host.datapath && host.has_relay && host.store.applied_epoch() < log_.size()) {
      const Epoch applied = host.store.applied_epoch();
      host.datapath->HandlePolicyChange(GetTime(host.index), host.store.Apply(applied + 1, log_[applied]));
    }
  }
  void Renew(Host& host) const {
    if (host.datapath && host.has_relay)
      host.leases.Add(now_, {log_.size(), now_ + lease::kLeaseDuration}, lease::Grantor::kRelay);
  }
  Instant GetNextEventTime() const {
    Instant next = in_flight_.empty() ? next_renewal_ : std::min(next_renewal_, in_flight_.begin()->first);
    for (const Host& host : hosts_) {
      if (host.datapath) next = std::min(next, host.datapath->GetNextDeadline());
    }
    return next;
  }
  void RunDueEvents() {
    if (next_renewal_ <= now_) {
      next_renewal_ = now_ + lease::kRenewalInterval;
      for (Host& host : hosts_) Renew(host);
    }
    while (!in_flight_.empty() && in_flight_.begin()->first <= now_) {
      const TunnelSend send = std::move(in_flight_.extract(in_flight_.begin()).mapped());
      if (send.destination < hosts_.size() && (!filter || filter(send))) SendTunnel(send.destination, send.bytes);
    }
    for (Host& host : hosts_) {
      if (host.datapath && host.datapath->GetNextDeadline() <= now_) host.datapath->Tick(GetTime(host.index));
    }
  }

  Instant now_{1000s};
  Instant next_renewal_ = now_;
  std::vector<policy::Deltas> log_;
  std::vector<Host> hosts_;
  std::multimap<Instant, TunnelSend> in_flight_;
  std::vector<Delivery> deliveries_;
};

// A port that is the only member of the security group with its own number.
struct Vm {
  proto::Change PutPort() const {
    proto::Change change = policy::testing::PutPort(port, network, GetHostNumber(host_index), {address}, {port});
    change.mutable_put_port()->set_udp_address(kVmAddress.ToString());
    for (const size_t previous : previous_hosts) change.mutable_put_port()->add_previous_hosts(GetHostNumber(previous));
    change.mutable_put_port()->set_move_count(previous_hosts.size());
    return change;
  }
  // Allows everything of the VM's address family.
  proto::Change PutRule(proto::Rule::Direction direction) const {
    proto::Change change = policy::testing::PutRule(GetRuleNumber(direction), port, direction);
    change.mutable_put_rule()->set_ipv6(GetAddress().family == IpFamily::kV6);
    return change;
  }
  proto::Change DeleteRule(proto::Rule::Direction direction) const {
    proto::Change change;
    change.set_delete_rule(GetRuleNumber(direction));
    return change;
  }
  uint64_t GetRuleNumber(proto::Rule::Direction direction) const { return port * 100 + direction; }
  IpAddress GetAddress() const { return policy::testing::ParseAddress(address); }
  packet::PacketBuilder BuildTo(const Vm& other) const { return {GetAddress(), other.GetAddress()}; }

  uint64_t port = 0;
  size_t host_index = 0;
  std::string address;
  uint64_t tenant = 1;
  uint64_t network = 2;
  std::vector<size_t> previous_hosts;
};

}  // namespace epochwall::datapath::testing
