#include "switch/pipeline/edge_state.h"

#include "absl/hash/hash.h"
#include "proto/handover.pb.h"
#include "switch/conntrack/key.h"

namespace epochwall::datapath {
namespace {

// A record lasts for one to two periods.
constexpr Duration kFragmentPeriod = 1s;
constexpr size_t kMaxFragmentCount = 1 << 18;
// An address takes at most this fraction of the free records, so that floods at a few leave room for the others.
constexpr size_t kFreeCountDivisor = 8;

// A host repeats its request with each ping, so this outlasts two that are lost.
constexpr Duration kDetourLifetime = 350ms;
constexpr Duration kMinOfferDuration = 250ms;

constexpr size_t kMaxSenderCountPerPart = 8192;
constexpr Duration kSenderLifetime = 5s;  // Longer than a lease.

}  // namespace

void Detours::AddDetour(Instant now, Endpoint host, Endpoint gateway) {
  const std::lock_guard lock(mutex_);
  if (now >= Instant(max_expiry_)) detours_.clear();
  Detour& detour = detours_[host];
  detour = {gateway, now < detour.offer_time + kDetourLifetime ? detour.start_time : now, now};
  max_expiry_ = std::max<Instant>(max_expiry_, now + kDetourLifetime);
}

void Detours::RemoveDetour(Instant now, Endpoint host) {
  if (now >= Instant(max_expiry_)) return;
  const std::lock_guard lock(mutex_);
  detours_.erase(host);
}

Endpoint Detours::FindNextHop(Instant now, Endpoint host) {
  const std::lock_guard lock(mutex_);
  const auto found = detours_.find(host);
  if (found == detours_.end()) return host;
  const auto& [gateway, start_time, offer_time] = found->second;
  return offer_time >= start_time + kMinOfferDuration && now < offer_time + kDetourLifetime ? gateway : host;
}

bool OutboundSenders::RecordSender(Instant now, bool has_migrated, const packet::PacketHeader& header,
                                   const packet::IpPacket& ip) {
  // A SYN is not ordered with its tuple's connection.
  const uint64_t flow =
      absl::HashOf(conntrack::Key::FromTuple(ip.tuple), header.source_port, ip.tcp_flags & packet::kTcpSyn);
  Part& part = parts_[flow % parts_.size()];
  const std::lock_guard lock(part.mutex);
  // Under continual migrations a full part starts again, which costs only the order of packets that wait just then.
  if (now >= part.expiry || part.senders.size() >= kMaxSenderCountPerPart) part.senders.clear();
  // A header's binding may be rounded up, so it alone does not show a migration.
  if (const auto found = part.senders.find(flow);
      found != part.senders.end() && found->second.binding > header.stamp && found->second.address != header.sender)
    return false;
  if (!has_migrated) return true;
  Sender& sender = part.senders[flow];
  if (header.source_binding > sender.binding) sender = {header.source_binding, header.sender};
  part.expiry = now + kSenderLifetime;
  Epoch max_binding = max_binding_;
  while (max_binding < header.source_binding &&
         !max_binding_.compare_exchange_weak(max_binding, header.source_binding)) {
  }
  return true;
}

void FragmentPorts::AdvanceTime(Instant now) {
  if (now < period_end_) return;
  previous_ports_ = std::exchange(ports_, {});
  if (now >= period_end_ + kFragmentPeriod) previous_ports_ = {};
  counts_ = {};
  period_end_ = now + kFragmentPeriod;
}

bool FragmentPorts::AddPort(Instant now, Key key, uint16_t l4_port) {
  const std::lock_guard lock(mutex_);
  AdvanceTime(now);
  size_t& count = counts_[static_cast<uint32_t>(key.addresses)];
  if (ports_.size() + kFreeCountDivisor * count >= kMaxFragmentCount) return false;
  ++count;
  ports_[{key.addresses, key.protocol_and_id}] = l4_port;
  return true;
}

void FragmentPorts::ExportState(proto::GatewayState& gateway_state) {
  proto::GatewayState::FragmentPorts& state = *gateway_state.mutable_fragment_ports();
  const std::lock_guard lock(mutex_);
  const auto export_records = [](const PortMap& ports, auto& numbers) {
    for (const auto& [key, l4_port] : ports) {
      for (const uint64_t number : {key.first, key.second, uint64_t{l4_port}}) numbers.Add(number);
    }
  };
  export_records(ports_, *state.mutable_current_records());
  export_records(previous_ports_, *state.mutable_previous_records());
  state.set_period_end(period_end_.time_since_epoch().count());
}

void FragmentPorts::ImportState(const proto::GatewayState& gateway_state) {
  const proto::GatewayState::FragmentPorts& state = gateway_state.fragment_ports();
  const std::lock_guard lock(mutex_);
  const auto import_records = [](const auto& numbers, PortMap& ports) {
    for (int index = 0; index + 2 < numbers.size(); index += 3)
      ports[{numbers[index], numbers[index + 1]}] = numbers[index + 2];
  };
  import_records(state.current_records(), ports_);
  import_records(state.previous_records(), previous_ports_);
  for (const auto& [key, l4_port] : ports_) ++counts_[static_cast<uint32_t>(key.first)];
  period_end_ = std::max(period_end_, Instant(Duration(state.period_end())));
}

std::optional<uint16_t> FragmentPorts::FindPort(Instant now, Key key) {
  const std::lock_guard lock(mutex_);
  AdvanceTime(now);
  for (const PortMap* const ports : {&ports_, &previous_ports_}) {
    if (const auto found = ports->find({key.addresses, key.protocol_and_id}); found != ports->end())
      return found->second;
  }
  return std::nullopt;
}

}  // namespace epochwall::datapath
