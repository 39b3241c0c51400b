// Three real datapaths in memory, of which the first is measured, for pipeline_bench.cc.
#pragma once

#include <sys/mman.h>

#include <random>

#include "datapath/test_fleet.h"

namespace epochwall::datapath::testing {

inline constexpr size_t kHostCount = 3;
inline constexpr uint64_t kClientCount = 40;
inline constexpr size_t kCallSize = 256;
inline constexpr uint32_t kMaxEntries = 4'000'000;
inline constexpr const char* kClusterId = "bench";
inline constexpr packet::TunnelKey kKey{1, {2}};
inline constexpr uint64_t kSecurityGroup = 7;
inline constexpr uint64_t kAddressGroup = 8;
inline constexpr uint32_t kPrefixCount = 50'000;

inline Duration GetCpuTime() {
  timespec reading{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &reading);
  return std::chrono::seconds(reading.tv_sec) + Duration(reading.tv_nsec);
}

class MappedStorage final : public conntrack::Storage {
 public:
  ~MappedStorage() override { munmap(bytes_, capacity_); }
  std::span<uint8_t> GetBytes() override { return {static_cast<uint8_t*>(bytes_), size_}; }
  bool Grow(size_t byte_count) override {
    size_ = byte_count;
    return true;
  }

 private:
  size_t capacity_ = Datapath::GetMaxStorageSize(kMaxEntries);
  size_t size_ = 0;
  void* bytes_ = mmap(nullptr, capacity_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
};

// Datagrams side by side in one allocation, as in a socket's buffers.
class Arena {
 public:
  explicit Arena(size_t byte_count) : bytes_(byte_count) {}

  uint8_t* Append(Endpoint endpoint, size_t size) {
    if (size_ + size > bytes_.size()) throw std::length_error("the arena is full");
    uint8_t* bytes = &bytes_[std::exchange(size_, size_ + size)];
    datagrams_.push_back({endpoint, {bytes, size}});
    return bytes;
  }
  std::span<uint8_t> Append(Endpoint endpoint, packet::ByteSpan bytes) {
    const std::span copy(Append(endpoint, bytes.size()), bytes.size());
    std::ranges::copy(bytes, copy.begin());
    return copy;
  }
  void Clear() {
    size_ = 0;
    datagrams_.clear();
  }
  std::span<const Datagram> datagrams() const { return datagrams_; }

 private:
  Bytes bytes_;
  size_t size_ = 0;
  std::vector<Datagram> datagrams_;
};

struct Switch final : Output {
  uint8_t* ReserveTunnel(Endpoint peer, size_t size, uint32_t) override { return tunnel.Append(peer, size); }
  uint8_t* ReserveVm(Endpoint address, size_t size, uint32_t, Instant) override { return vm.Append(address, size); }

  Arena tunnel{8 << 20};
  Arena vm{8 << 20};
  MappedStorage storage;
  std::unique_ptr<Datapath> datapath;
};

struct Workload {
  size_t connection_count = 0;
  size_t payload_size = 24;  // A 64-byte TCP packet.
  bool has_large_policy = false;
  size_t server_count = kClientCount;
};

// Indexed by host: the next TCP sequence number of the client and of the server.
using SequenceNumbers = std::array<uint32_t, 2>;

// Host 0 is measured. Its VMs are the clients, and host 1 has the servers.
class Testbed {
 public:
  explicit Testbed(const Workload& workload) : payload_(workload.payload_size), server_count_(workload.server_count) {
    std::mt19937 random(1);
    sequences_.resize(workload.connection_count);
    for (SequenceNumbers& numbers : sequences_) std::ranges::generate(numbers, std::ref(random));
    Commit(0, {PutHost(0), PutHost(1), PutHost(2)});
    Commit(1, MakePolicy(workload.has_large_policy));
    for (size_t index = 0; index < kHostCount; ++index) Start(index);
    Settle(1s);
    for (size_t first = 0; first < workload.connection_count; first += kCallSize) OpenConnections(first);
    Settle(100ms);
  }

  void Start(size_t index) {
    const Config config{
        kClusterId, "host-" + std::to_string(index), GetTunnelAddress(index), {kKey}, ++seed_, kMaxEntries,
        kMaxEntries};
    switches_[index].datapath =
        std::make_unique<Datapath>(config, store_, leases_, switches_[index].storage, switches_[index], time_);
  }
  void Commit(uint64_t scope, const std::vector<proto::Change>& changes) {
    const policy::CommitResult result =
        store_.Apply(store_.applied_epoch() + 1, policy::testing::MakeDeltas(scope, changes));
    leases_.Add(time_.now, {0, time_.now + 24h}, lease::Grantor::kRelay);
    for (Switch& node : switches_) {
      if (node.datapath) node.datapath->HandlePolicyChange(time_, result);
    }
  }
  // Replaces a deny rule of the lowest precedence. It matches every connection and decides none.
  void EditCoveringRule() {
    proto::Change change = policy::testing::PutRule(1, kSecurityGroup, proto::Rule::INGRESS);
    change.mutable_put_rule()->set_action(proto::Rule::DENY);
    change.mutable_put_rule()->set_priority(60'000 + store_.applied_epoch() % 2);
    Commit(1, {change});
  }
  // Removes the clients of the odd-numbered connections from the large policy's address group, or adds them again.
  void SetOddClientsAllowed(bool is_allowed) {
    std::vector<std::string> prefixes;
    for (size_t index = 1; index < kClientCount; index += 2) prefixes.push_back(vms_[index].address + "/31");
    Commit(1, {is_allowed ? policy::testing::UpdateGroup(kAddressGroup, prefixes)
                          : policy::testing::UpdateGroup(kAddressGroup, {}, prefixes)});
  }

  // The connection's next segment from `host`.
  Bytes BuildFrame(size_t connection, size_t host, uint8_t flags) {
    const Vm& client = vms_[connection % kClientCount];
    const Vm& server = vms_[kClientCount + connection / kClientCount % server_count_];
    const auto client_port = static_cast<uint16_t>(1024 + connection / (kClientCount * server_count_));
    const auto server_port = static_cast<uint16_t>(2000 + connection % 997);
    const auto& [source, destination] = host == 0 ? std::tie(client, server) : std::tie(server, client);
    SequenceNumbers& numbers = sequences_[connection];
    const packet::TcpFields fields{host == 0 ? client_port : server_port, host == 0 ? server_port : client_port, flags,
                                   numbers[host], numbers[1 - host]};
    const bool is_syn = (flags & packet::kTcpSyn) != 0;
    numbers[host] += is_syn ? 1 : payload_.size();
    return packet::BuildVmFrame(PortId{source.port},
                                source.BuildTo(destination).BuildTcp(fields, is_syn ? packet::ByteSpan{} : payload_));
  }
  const std::vector<SequenceNumbers>& sequences() const { return sequences_; }
  // Appends one frame from the measured host's VM, and one datagram from its peer.
  void AppendPacketPair(size_t outbound_connection, size_t inbound_connection, Arena& frames, Arena& datagrams) {
    frames.Append(kVmAddress, BuildFrame(outbound_connection, 0, packet::kTcpAck));
    const Bytes reply = BuildFrame(inbound_connection, 1, packet::kTcpAck);
    const Datagram frame{kVmAddress, reply};
    switches_[1].datapath->ProcessVmFrames(time_, {&frame, 1});
    datagrams.Append({}, switches_[1].tunnel.datagrams().front().bytes);
    switches_[1].tunnel.Clear();
  }

  // Runs `work` on the measured switch, adding its CPU time to the total.
  template <typename Function>
  Duration Measure(Function work) {
    const Duration start = GetCpuTime();
    work(*switches_[0].datapath, time_);
    const Duration elapsed = GetCpuTime() - start;
    measured_time_ += elapsed;
    return elapsed;
  }
  // Advances the time, then runs every switch until no datagram is in flight.
  void Settle(Duration duration) {
    time_.now += duration;
    for (bool is_busy = true; is_busy;) {
      is_busy = false;
      for (size_t index = 0; index < kHostCount; ++index) is_busy |= RunSwitch(index);
    }
  }
  size_t TakeOutputCount() {
    const size_t count = switches_[0].tunnel.datagrams().size() + switches_[0].vm.datagrams().size();
    switches_[0].tunnel.Clear();
    switches_[0].vm.Clear();
    return count;
  }
  double TakeMeasuredSeconds() { return ToSeconds(std::exchange(measured_time_, {})); }
  Datapath& GetDatapath(size_t index) { return *switches_[index].datapath; }

 private:
  // The three segments of each of the next kCallSize handshakes, at a million a second.
  void OpenConnections(size_t first) {
    constexpr std::array<uint8_t, 3> kFlags = {packet::kTcpSyn, packet::kTcpSyn | packet::kTcpAck, packet::kTcpAck};
    for (size_t step = 0; step < kFlags.size(); ++step) {
      handshakes_.Clear();
      for (size_t number = first; number < std::min(first + kCallSize, sequences_.size()); ++number) {
        handshakes_.Append(kVmAddress, BuildFrame(number, step % 2, kFlags[step]));
      }
      RunOn(step % 2, [&](Datapath& datapath, Time time) { datapath.ProcessVmFrames(time, handshakes_.datagrams()); });
      Settle(kCallSize * 1us / kFlags.size());
    }
  }
  // The large policy has 1,000 rules per VM, half of them on a group of 50,000 prefixes.
  std::vector<proto::Change> MakePolicy(bool is_large) {
    std::vector<proto::Change> changes;
    std::vector<std::string> prefixes;
    const size_t vm_count = kClientCount + server_count_;
    for (uint64_t index = 0; index < vm_count; ++index) {
      const IpAddress address = IpAddress::FromV4(0x0a000000 + index * (kPrefixCount / vm_count) * 4);
      const Vm& vm = vms_.emplace_back(Vm{100 + index, index < kClientCount ? 0U : 1U, address.ToString()});
      changes.push_back(vm.PutPort());
      changes.back().mutable_put_port()->set_security_groups(0, kSecurityGroup);
    }
    const uint32_t prefix_count = is_large ? kPrefixCount : 0;
    prefixes.reserve(prefix_count);
    for (uint32_t index = 0; index < prefix_count; ++index) {
      prefixes.push_back(IpAddress::FromV4(0x0a000000 + index * 4).ToString() + "/31");
    }
    changes.push_back(policy::testing::UpdateGroup(kAddressGroup, prefixes));
    for (uint32_t index = 0; index < (is_large ? 1000 : 2); ++index) {
      changes.push_back(policy::testing::PutRule(1000 + index, kSecurityGroup,
                                                 index % 2 == 0 ? proto::Rule::INGRESS : proto::Rule::EGRESS));
      if (!is_large) continue;
      proto::Rule& rule = *changes.back().mutable_put_rule();
      rule.set_protocol(IPPROTO_TCP);
      rule.set_port_range_min(2000 + index / 2 * 2);
      rule.set_port_range_max(2001 + index / 2 * 2);
      if (index % 2 == 0) rule.set_remote_address_group(kAddressGroup);
    }
    return changes;
  }
  template <typename Function>
  void RunOn(size_t index, Function work) {
    index == 0 ? static_cast<void>(Measure(work)) : work(*switches_[index].datapath, time_);
  }
  bool RunSwitch(size_t index) {
    Switch& node = switches_[index];
    const bool is_due = node.datapath->GetNextDeadline() <= time_.now;
    if (is_due) RunOn(index, [](Datapath& datapath, Time time) { datapath.Tick(time); });
    const bool has_output = !node.tunnel.datagrams().empty();
    for (size_t peer = 0; peer < kHostCount; ++peer) {
      std::vector<Datagram> datagrams;
      std::ranges::copy_if(node.tunnel.datagrams(), std::back_inserter(datagrams),
                           [&](const Datagram& datagram) { return datagram.source == GetTunnelAddress(peer); });
      if (!datagrams.empty())
        RunOn(peer, [&](Datapath& datapath, Time time) { datapath.ProcessTunnelDatagrams(time, datagrams); });
    }
    node.tunnel.Clear();
    node.vm.Clear();
    return is_due || has_output;
  }

  Bytes payload_;
  size_t server_count_;
  std::vector<SequenceNumbers> sequences_;
  Arena handshakes_{1 << 20};
  Time time_{Instant(1000s), WallTime(500'000h)};
  uint64_t seed_ = 0;
  policy::Store store_;
  lease::LeaseSet leases_;
  std::vector<Vm> vms_;
  std::array<Switch, kHostCount> switches_;
  Duration measured_time_{};
};

}  // namespace epochwall::datapath::testing
