#include "switch/pipeline/gateway_selector.h"

#include "proto/handover.pb.h"
#include "protocol/policy/cluster_version.h"
#include "switch/pipeline/packet_disposition.h"

namespace epochwall::datapath {
namespace {

// A gateway is excluded when the others answer the third ping that it has missed.
constexpr Duration kMaxAnswerLag = 5 * GatewaySelector::kPingInterval / 2;
constexpr Duration kMinOutageDuration = 1s;

// Without a seed, so that a flow keeps its path, and so its order, after a restart or a migration.
uint64_t ComputeScore(uint64_t flow, uint64_t gateway) {
  const absl::uint128 product = absl::uint128(flow ^ gateway * policy::kFibonacciMultiplier) * 0xbf58476d1ce4e5b9;
  return (absl::Uint128High64(product) ^ absl::Uint128Low64(product)) * policy::kFibonacciMultiplier;
}

}  // namespace

Endpoint GatewaySelector::SelectGateway(const conntrack::Key& key) const {
  const uint64_t flow = (key.addresses + key.upper[1]) * policy::kFibonacciMultiplier + key.l4_ports;
  std::pair<uint64_t, uint64_t> best;
  for (const uint64_t gateway : selected_) {
    if (gateway == 0) break;
    best = std::max(best, {ComputeScore(flow, gateway), gateway});
  }
  return {static_cast<uint32_t>(best.second >> 16), static_cast<uint16_t>(best.second)};
}

bool GatewaySelector::IsLive(HostNumber gateway) const {
  const auto found = answers_.find(gateway);
  return found != answers_.end() && found->second.ping_time + kMaxAnswerLag > newest_ping_time_;
}

void GatewaySelector::RefreshGateways() {
  const std::vector<const policy::Host*>& gateways = context_.store.ListGateways();
  std::erase_if(answers_, [&](const auto& answer) {
    return !std::ranges::binary_search(gateways, answer.first, {}, &policy::Host::number);
  });
  const auto get_rank = [&](const policy::Host* gateway) {
    const auto found = answers_.find(gateway->number);
    const bool is_live = IsLive(gateway->number);
    const auto has_flag = [&](uint8_t flag) {
      return is_live && (found->second.flags & (flag | replica::kGatewayHasRelay)) != 0;
    };
    return std::tuple(is_live, has_flag(replica::kGatewayHasUplink), has_flag(replica::kGatewayAdmits),
                      !gateway->draining);
  };
  std::tuple<bool, bool, bool, bool> best_rank;
  for (const policy::Host* gateway : gateways) best_rank = std::max(best_rank, get_rank(gateway));
  size_t count = 0;
  const auto append = [&](uint64_t value) {
    // A store would take the cache line from every worker.
    if (count < selected_.size() && selected_[count] != value) selected_[count] = value;
    ++count;
  };
  uint64_t max_known = UINT64_MAX;
  for (const policy::Host* gateway : gateways) {
    if (get_rank(gateway) != best_rank) continue;
    append(uint64_t{gateway->tunnel.address} << 16 | gateway->tunnel.port);
    max_known = std::min(max_known, IsLive(gateway->number) ? answers_[gateway->number].max_assignment : 0);
  }
  append(0);
  if (max_known_assignment_ != max_known) max_known_assignment_ = max_known;
}

bool GatewaySelector::HandlePong(packet::Reader body) {
  const auto [time, gateway] = ReadFields<2>(body);
  const auto flags = body.Read<uint8_t>();
  if (!body.is_valid()) return false;
  // Release 0.4.0 reports no assignment.
  const uint64_t max_assignment = body.rest().empty() ? UINT64_MAX : body.Read<uint64_t>();
  RecordAnswer(HostNumber{gateway}, {Instant(Duration(time)), flags, max_assignment});
  return true;
}

void GatewaySelector::RecordAnswer(HostNumber gateway, Answer answer) {
  if (answer.ping_time > context_.now) return;  // For an earlier process, on another clock.
  if (answer.ping_time > answers_[gateway].ping_time) answers_[gateway] = answer;
  newest_ping_time_ = std::max(newest_ping_time_, answer.ping_time);
  if (!has_live_gateway_) has_live_gateway_ = true;
  RefreshGateways();
  if (Instant(answer_deadline_) != Instant::min()) answer_deadline_ = Instant::min();
}

void GatewaySelector::ExportState(proto::GatewayState& state) const {
  if (Instant(answer_deadline_) != Instant::min()) return;
  for (const auto& [gateway, answer] : answers_) {
    proto::GatewayState::Answer& encoded = *state.add_answers();
    encoded.set_gateway(ToNumber(gateway));
    encoded.set_ping_time(answer.ping_time.time_since_epoch().count());
    encoded.set_flags(answer.flags);
  }
}

void GatewaySelector::ImportState(const proto::GatewayState& state) {
  for (const proto::GatewayState::Answer& encoded : state.answers()) {
    RecordAnswer(HostNumber{encoded.gateway()},
                 {Instant(Duration(encoded.ping_time())), static_cast<uint8_t>(encoded.flags())});
  }
}

void GatewaySelector::Tick() {
  const Instant now = context_.now;
  if (!ports_.HasAssignments()) answer_deadline_ = Instant::max();
  if (now < GetNextDeadline()) return;
  if (Instant(answer_deadline_) == Instant::max()) answer_deadline_ = now + kAnswerTimeout;
  const bool is_first_ping = next_ping_ + kMinOutageDuration < now;
  next_ping_ = now + kPingInterval;
  if (!is_first_ping && newest_ping_time_ + kMinOutageDuration < now) {
    last_outage_ = context_.pages.progress().clock;
    has_live_gateway_ = false;
  }
  for (const policy::Host* gateway : context_.store.ListGateways()) {
    MessageWriter ping(MessageType::kGatewayPing, {static_cast<uint64_t>(now.time_since_epoch().count())});
    const bool has_recent_answer = newest_ping_time_ + kMinOutageDuration >= now;
    const bool is_unheard = has_recent_answer && !IsLive(gateway->number);
    ping.Write<uint8_t>(is_unheard ? 1 : 0);
    context_.outbox.Add(gateway->tunnel, ping);
    // It may reach other hosts, and then keeps its routes. The key spreads the hosts over the live gateways.
    if (is_unheard && context_.store.GetClusterVersion() >= policy::kClusterVersion) {
      context_.outbox.Add(SelectGateway({.addresses = ToNumber(context_.host)}),
                          MessageWriter(MessageType::kDetourRequest, {ToNumber(gateway->number)}));
    }
  }
}

}  // namespace epochwall::datapath
