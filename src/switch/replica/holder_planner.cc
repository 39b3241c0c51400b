#include "switch/replica/holder_planner.h"

#include <ranges>

#include "switch/replica/holder_ranking.h"

namespace epochwall::replica {
namespace {

constexpr Duration kMaxSilence = 5min;
constexpr Duration kRequestInterval = 100ms;
// A plan visits every port, so plans are spaced to take a small part of the time.
constexpr Duration kMinPlanInterval = 5ms;
constexpr Duration kPlanIntervalPerPort = 10us;
// After this many quick rounds of pings, the candidates that have not answered count as unavailable.
constexpr int kQuickPingCount = 3;
constexpr Duration kQuickPingInterval = 20ms;
// While fewer than kHolderCount candidates are usable.
constexpr Duration kShortagePingInterval = 250ms;
constexpr Duration kPingInterval = 1s;
// A failed holder may still answer pings, for example while its policy lags.
constexpr Duration kAvoidanceTime = 3s;
constexpr size_t kMaxDelistingsPerRequest = 256;

}  // namespace

void HolderPlanner::SetCandidates(std::vector<HostNumber> candidates) {
  if (candidates == candidates_) return;
  candidates_ = std::move(candidates);
  std::erase_if(probes_, [&](const auto& item) { return std::ranges::count(candidates_, item.first) == 0; });
  ping_count_ = 0;
  next_ping_ = context_.now;
  needs_plan_ = true;
}

void HolderPlanner::HandlePong(HostNumber host) {
  if (std::ranges::count(candidates_, host) == 0) return;
  Probe& probe = probes_[host];
  probe.usable_until = context_.now + kPingInterval;
  // The host's fault affected pings too, so the pong shows that it has ended.
  if (std::exchange(probe.unanswered_ping_count, 0) > kQuickPingCount) probe.avoided_until = Instant::min();
  for (auto& [id, port] : ports_) port.HandleContact();
  needs_plan_ = true;
}

bool HolderPlanner::HasFailed(const Stream& stream) const {
  return stream.HasExhaustedAttempts() &&
         (!stream.IsRead() || context_.now < stream.awaited_until || stream.GetSilence() >= kMaxSilence);
}

HolderPlanner::HolderStates HolderPlanner::SummarizeHolders(const policy::HostPlacement& placement) const {
  HolderStates states;
  for (const policy::Listing& listing : placement.holders) {
    HolderState& state = states[listing.host];
    state.is_filled = context_.IsCommitted(listing.since);
    for (const auto& [id, port] : ports_) {
      const auto found = port.streams().find(listing.host);
      if (found == port.streams().end()) {
        if (!port.IsRestored()) state.dependent_ports.push_back(id);
        continue;
      }
      const Stream& stream = found->second;
      state.is_silent |= stream.IsSilent();
      state.has_failed |= HasFailed(stream);
      state.is_filled &= stream.IsFilled() || !port.IsRestored();
      if (stream.listing.is_exception && !stream.IsRead()) continue;
      state.delays_restore |= !stream.IsRead();
      if (stream.IsRead() || port.CanAbandonHolder()) {
        state.blocks_other_port |= HasFailed(stream);
      } else {
        state.dependent_ports.push_back(id);
      }
    }
  }
  return states;
}

// Also pings the candidates that would be chosen if they answered.
std::vector<HostNumber> HolderPlanner::ChooseHolders(const HolderStates& listed, bool is_first_choice) {
  const Instant now = context_.now;
  std::vector<HostNumber> chosen;
  std::vector<HostNumber> unproven;
  for (const HostNumber host : candidates_) {
    if (chosen.size() == kHolderCount) break;
    Probe& probe = probes_[host];
    const auto found = listed.find(host);
    if (found == listed.end()) {
      const bool is_usable = is_first_choice || (probe.avoided_until <= now && now < probe.usable_until);
      (is_usable ? chosen : unproven).push_back(host);
    } else if (!found->second.has_failed) {
      chosen.push_back(host);
    } else {
      unproven.push_back(host);
      if (std::exchange(probe.avoided_until, now + kAvoidanceTime) > now) continue;
      probe.unanswered_ping_count = 0;
      ping_count_ = 0;
      next_ping_ = now;
    }
  }
  if (unproven.empty()) {
    ping_count_ = kQuickPingCount;
    return chosen;
  }
  if (next_ping_ <= now) {
    ping_count_ = std::min(ping_count_ + 1, kQuickPingCount);
    const Duration interval = chosen.size() < kHolderCount ? kShortagePingInterval : kPingInterval;
    next_ping_ = now + (ping_count_ < kQuickPingCount ? kQuickPingInterval : interval);
    for (const HostNumber host : unproven) {
      ++probes_[host].unanswered_ping_count;
      context_.outbox.Add(context_.FindTunnel(host), MessageWriter(MessageType::kPing));
    }
  }
  next_plan_ = next_ping_;
  return chosen;
}

std::vector<HostNumber> HolderPlanner::PlanHolders(const HolderStates& listed, bool is_first_choice) {
  const std::vector<HostNumber> chosen = ChooseHolders(listed, is_first_choice);
  const bool is_choice_final = chosen.size() == kHolderCount || ping_count_ == kQuickPingCount;
  const bool are_ports_restored =
      std::ranges::all_of(ports_, [](const auto& item) { return item.second.IsRestored(); });
  const size_t filled_count =
      std::ranges::count_if(listed, [](const auto& item) { return item.second.is_filled && !item.second.is_silent; });
  std::vector<HostNumber> holders;
  for (const auto& [host, state] : listed) {
    const bool is_replaced =
        is_choice_final && std::ranges::all_of(chosen, [&, &state = state](HostNumber other) {
          const auto found = listed.find(other);
          return found != listed.end() && (found->second.is_filled || (state.has_failed && found->second.is_silent));
        });
    // One waiting packet must not cost the other connections their last replica. The controller lets the last holders
    // go only if the relays do not hear them either, since otherwise the fault is likely to be this host's.
    const bool is_dispensable = filled_count >= 2 || (is_replaced && (filled_count == 1 || chosen.empty()));
    const bool is_removed =
        state.has_failed
            ? (state.dependent_ports.empty() || state.blocks_other_port) && (state.delays_restore || is_dispensable)
            : std::ranges::count(chosen, host) == 0 && are_ports_restored && is_replaced;
    if (!is_removed) holders.push_back(host);
  }
  for (const HostNumber host : chosen) {
    if (!listed.contains(host) && holders.size() < policy::kMaxHolderCount) holders.push_back(host);
  }
  std::ranges::sort(holders);
  return holders;
}

// Whether `port` can do without a failed exception that it has read.
bool HolderPlanner::HasEnoughReplicas(const ReplicatedPort& port,
                                      const std::vector<HostNumber>& planned_holders) const {
  const auto streams = port.streams() | std::views::values;
  if (!port.IsRestored()) return !std::ranges::all_of(streams, &Stream::IsSilent);
  const auto is_replacement_pending = [&](HostNumber host) {
    const auto found = port.streams().find(host);
    if (found == port.streams().end()) return true;
    return found->second.IsSilent() ? context_.now < found->second.awaited_until : !found->second.IsFilled();
  };
  const auto filled_count = std::ranges::count_if(streams, &Stream::IsFilled);
  return filled_count >= 2 || (filled_count == 1 && std::ranges::none_of(planned_holders, is_replacement_pending));
}

void HolderPlanner::PlanDelistings(const ReplicatedPort& port, const HolderStates& listed,
                                   policy::PlacementRequest& request) const {
  const bool is_replaced = port.IsRestored() && !listed.empty() && std::ranges::all_of(listed, [&](const auto& item) {
                             const auto found = port.streams().find(item.first);
                             return found != port.streams().end() && found->second.IsFilled();
                           });
  const bool has_enough_replicas = listed.empty() || HasEnoughReplicas(port, *request.holders);
  const conntrack::PartitionHeader& header = *port.partition().header;
  for (const auto& [host, stream] : port.streams()) {
    if (!stream.listing.is_exception || request.delistings.size() == kMaxDelistingsPerRequest) continue;
    // Delisting the exception of one of the host's holders would only make it discard a good replica.
    const bool remains_holder = std::ranges::count(*request.holders, host) != 0;
    if (HasFailed(stream) ? (stream.IsRead() ? has_enough_replicas && !remains_holder : port.CanAbandonHolder())
                          : is_replaced && !listed.contains(host)) {
      request.delistings.push_back({header.port, header.binding, stream.listing, port.IsRestored()});
    }
  }
}

void HolderPlanner::Tick() {
  const Instant now = context_.now;
  if (now < GetNextDeadline()) return;
  needs_plan_ = false;
  earliest_plan_ = now + kMinPlanInterval + kPlanIntervalPerPort * ports_.size();
  next_plan_ = Instant::max();
  const policy::HostPlacement placement = context_.store.GetHostPlacement(context_.host);
  if (!context_.IsCommitted(placement.epoch)) return;

  const HolderStates listed = SummarizeHolders(placement);
  policy::PlacementRequest request{.holders = PlanHolders(listed, placement.epoch == 0),
                                   .holders_epoch = placement.epoch};
  for (const auto& [host, state] : listed) {
    if (std::ranges::count(*request.holders, host) != 0) continue;
    std::ranges::copy(state.dependent_ports, std::back_inserter(request.exempt_ports));
  }
  for (const auto& [id, port] : ports_) PlanDelistings(port, listed, request);
  if (std::ranges::equal(*request.holders, placement.holders, {}, {}, &policy::Listing::host)) request.holders.reset();
  if (!request.holders && request.delistings.empty()) return;
  if (std::exchange(last_request_epoch_, placement.epoch) != placement.epoch || next_request_ <= now) {
    request_ = std::move(request);
    next_request_ = now + kRequestInterval;
  }
  next_plan_ = std::min(next_plan_, next_request_);
}

size_t HolderPlanner::CountMissingHolders() const {
  const HolderStates listed = SummarizeHolders(context_.store.GetHostPlacement(context_.host));
  const size_t filled_count = std::ranges::count_if(listed, [](const auto& item) { return item.second.is_filled; });
  const size_t expected_count = std::min(candidates_.size(), kHolderCount);
  return expected_count - std::min(filled_count, expected_count);
}

bool HolderPlanner::AwaitsFirstHolders() const {
  return !candidates_.empty() && context_.store.GetHostPlacement(context_.host).epoch == 0;
}

}  // namespace epochwall::replica
