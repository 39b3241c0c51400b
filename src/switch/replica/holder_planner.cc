#include "switch/replica/holder_planner.h"

#include <ranges>

#include "switch/replica/holder_ranking.h"

namespace epochwall::replica {
namespace {

constexpr Duration kMaxSilence = 5min;
// Longer than a restart. The spread staggers the fills of a fleet that has lost many hosts at once.
constexpr Duration kMinOverdueSilence = 3s;
constexpr Duration kOverdueSilenceSpread = 3s;
// One port probes its holders this often, so that an idle host notices their failure.
constexpr Duration kHostProbeInterval = 2s;
// After a migration, the controller defers no listing before lease::kDelistingDelay anyway.
constexpr Duration kMinDeferralSilence = 1500ms;
constexpr Duration kRequestInterval = 100ms;
// A plan visits every port, so plans are spaced to take a small part of the time.
constexpr Duration kMinPlanInterval = 5ms;
constexpr Duration kPlanIntervalPerPort = 10us;
// A switch that hears neither its relay nor a holder is probably overloaded or cut off itself. Other holders would not
// help, and its plans and pings would keep its machine overloaded. See journal/fleet-0.4.0.md.
constexpr Duration kPlanPauseWithoutLease = 250ms;
// For the same reason, a switch whose holders are slow plans and pings this many times less often.
constexpr int kCongestedTokenCost = 5;
// From this many ports on, a plan on a busy machine may outlast its interval, which therefore starts at its end.
constexpr size_t kLongPlanPortCount = 1024;
// Such a plan is followed by a pause of this many times its duration, up to a limit.
constexpr int kLongPlanPauseFactor = 10;
constexpr Duration kMaxLongPlanPause = 150ms;
// After a long plan without any action, the next one waits this long for each port.
constexpr Duration kIdlePlanIntervalPerPort = 200us;
constexpr Duration kMaxIdlePlanInterval = 2s;
// After this many quick rounds of pings, the candidates that have not answered count as unavailable.
constexpr int kQuickPingCount = 3;
constexpr Duration kQuickPingInterval = 20ms;
constexpr size_t kQuickCommitPingCount = 10;
// While fewer than kHolderCount candidates are usable and listed.
constexpr Duration kShortagePingInterval = 250ms;
constexpr Duration kPingInterval = 1s;
// A failed holder may still answer pings, for example while its policy lags.
constexpr Duration kAvoidanceTime = 3s;
// A host with one slow pong in this time is chosen last: it would fail again as soon as a packet waited for it.
constexpr Duration kSlowHostTime = 10s;
// A slow host replaces only a holder that has been silent for this many of its round trips. Otherwise the cause may be
// this switch's own congested machine, to which the fill would add.
constexpr int kMinSilentRoundTripCount = 4;
// Nor is it added to a list of this length, which has room for two beside three dead holders.
constexpr size_t kMaxListingCountWhileSlow = kHolderCount + 2;
// After two hosts have been slow, which suggests congestion, working holders stay for this much longer.
constexpr Duration kMinSettlingTime = 1min;
constexpr Duration kSettlingTimeSpread = 4min;
// Otherwise the switches that have left an overloaded machine would return together, and overload it with their fills.
constexpr Duration kReturnSpread = 10s;
constexpr size_t kMaxDelistingsPerRequest = 256;

// Whether the rules for a holder that a restore has yet to read apply to the holder of `stream`.
bool CountsAsUnread(const ReplicatedPort& port, const Stream& stream) {
  return !stream.IsRead() || port.CanAbandonReadHolder(stream);
}

Duration GetHostShare(HostNumber host, Duration spread) {
  return spread * static_cast<int>(ToNumber(host) * policy::kFibonacciMultiplier >> 56) / 256;
}

void SendPing(Context& context, HostNumber host) {
  const auto time = static_cast<uint64_t>(context.now.time_since_epoch().count());
  context.outbox.Add(context.FindTunnel(host), MessageWriter(MessageType::kPing, {time}));
}

bool CountsAsFilled(const ReplicatedPort& port, const Stream& stream) {
  return stream.IsFilled() || !port.IsRestored();
}

}  // namespace

void HolderPlanner::SetCandidates(std::vector<HostNumber> candidates) {
  needs_plan_ |= !std::exchange(are_candidates_current_, true);
  if (candidates == candidates_) return;
  candidates_ = std::move(candidates);
  std::erase_if(probes_, [&](const auto& item) { return std::ranges::count(candidates_, item.first) == 0; });
  ping_count_ = 0;
  next_ping_ = context_.now;
  idle_until_ = Instant::min();
  needs_plan_ = true;
}

void HolderPlanner::HandlePong(HostNumber host, std::optional<Instant> ping_time) {
  if (std::ranges::count(candidates_, host) == 0) return;
  Probe& probe = probes_[host];
  probe.usable_until = context_.now + kPingInterval;
  probe.round_trip = ping_time ? context_.now - std::clamp(*ping_time, context_.now - kMaxSilence, context_.now) : 0s;
  if (probe.round_trip >= lease::kSlowRoundTrip) probe.slow_until = context_.now + kSlowHostTime;
  // The host's fault affected pings too, so the pong shows that it has ended.
  if (std::exchange(probe.unanswered_ping_count, 0) > kQuickPingCount) {
    probe.avoided_until = Instant::min();
    recovery_time_ = context_.now;
  }
  for (auto& [id, port] : ports_) port.HandleContact();
  needs_plan_ = true;
}

bool HolderPlanner::HasFailed(const Stream& stream) const {
  return stream.HasExhaustedAttempts() &&
         (!stream.IsRead() || context_.now < stream.awaited_until || stream.GetSilence() >= kMaxSilence);
}

bool HolderPlanner::IsOverdue(const Stream& stream) const {
  return stream.HasExhaustedAttempts() &&
         stream.GetSilence() >= kMinOverdueSilence + GetHostShare(context_.host, kOverdueSilenceSpread);
}

void HolderPlanner::FindSilentHosts() {
  silent_hosts_.clear();
  for (const auto& [id, port] : ports_) {
    for (const auto& [host, stream] : port.streams()) {
      if (stream.IsSilent()) silent_hosts_.insert(host);
    }
  }
}

// The failure of half of a cluster's hosts must not block the others.
size_t HolderPlanner::GetMinHolderCount() const {
  return are_candidates_current_ && candidates_.size() <= kHolderCount ? 1 : kHolderCount - 1;
}

bool HolderPlanner::ArePortsRestored() const {
  return std::ranges::all_of(ports_, [](const auto& item) { return item.second.IsRestored(); });
}

void HolderPlanner::SelectProbingPort() {
  if (ports_.empty()) return;
  if (!ports_.contains(probing_port_)) probing_port_ = ports_.begin()->first;
  ports_.at(probing_port_).SetProbeInterval(kHostProbeInterval);
}

size_t HolderPlanner::CountOtherHolders(const ReplicatedPort& port, const Stream& stream) const {
  return std::ranges::count_if(port.streams() | std::views::values, [&](const Stream& other) {
    return &other != &stream && other.listing.deferred_by == 0 && !silent_hosts_.contains(other.listing.host) &&
           CountsAsFilled(port, other);
  });
}

// Only new connections wait for the failed holder of `stream`, and its delisting would leave the older ones one
// replica.
bool HolderPlanner::PrefersRenewal(const ReplicatedPort& port, const Stream& stream) const {
  return stream.listing.deferred_by == 0 && port.IsRestored() && stream.needed_until <= context_.now &&
         stream.GetSilence() < kMaxSilence && CountOtherHolders(port, stream) < kHolderCount - 1;
}

// A TCP handshake waits for the failed holder of `stream`, which may have the only copy of an entry.
bool HolderPlanner::NeedsDeferral(const ReplicatedPort& port, const Stream& stream) const {
  return port.HasWaitingHandshake() && stream.needs_read() && stream.listing.deferred_by == 0 &&
         stream.GetSilence() >= kMinDeferralSilence && !port.IsReading() && CountOtherHolders(port, stream) > 0 &&
         context_.store.GetClusterVersion() >= policy::kClusterVersion4;
}

bool HolderPlanner::CanEndDeferral(const ReplicatedPort& port, const Stream& stream,
                                   const std::vector<HostNumber>& holders) const {
  if (stream.listing.deferred_by == 0 || !port.IsRestored()) return false;
  if (CountOtherHolders(port, stream) > 0) return true;
  // Only deferred holders answer, and none of them counts for a new connection. So the first is listed anew.
  const Stream* first = nullptr;
  size_t filled_count = 0;
  for (const auto& [host, other] : port.streams()) {
    if (other.listing.deferred_by == 0 && !other.IsUnreachable()) return false;
    if (!other.IsFilled()) continue;
    ++filled_count;
    if (first == nullptr && std::ranges::count(holders, host) != 0) first = &other;
  }
  return first == &stream && filled_count > 1;
}

// Whether `port` can do without the holder of `stream`.
bool HolderPlanner::IsDispensable(const ReplicatedPort& port, const Stream& stream) const {
  return CountsAsUnread(port, stream) ? port.CanAbandonHolder()
                                      : CountOtherHolders(port, stream) >= GetMinHolderCount();
}

HolderPlanner::HolderStates HolderPlanner::SummarizeHolders(const policy::HostPlacement& placement) const {
  HolderStates states;
  for (const policy::Listing& listing : placement.holders) {
    HolderState& state = states[listing.host];
    state.is_filled = context_.IsCommitted(listing.since);
    std::ranges::copy_if(unallocated_ports_, std::back_inserter(state.dependent_ports), [&](PortId id) {
      return context_.store.FindPlacement(id).value_or(policy::Placement()).host == context_.host;
    });
  }
  for (const auto& [id, port] : ports_) {
    for (auto& [host, state] : states) {
      const auto found = port.streams().find(host);
      if (found == port.streams().end()) {
        if (!port.IsRestored()) state.dependent_ports.push_back(id);
        continue;
      }
      const Stream& stream = found->second;
      state.has_failed |= HasFailed(stream);
      state.is_overdue |= IsOverdue(stream);
      state.silence = std::max(state.silence, stream.GetSilence());
      state.needs_delisting |= HasFailed(stream) && !PrefersRenewal(port, stream);
      state.is_filled &= CountsAsFilled(port, stream);
      if (stream.listing.is_exception && CountsAsUnread(port, stream)) continue;
      // What a restore has read is not safe before it ends, so only a waiting packet justifies the delisting.
      const bool is_kept =
          !port.IsRestored() && stream.needs_read() && silent_hosts_.contains(host) && !HasFailed(stream);
      if (IsDispensable(port, stream) && !is_kept) {
        state.is_dispensable = true;
        state.blocks_restore |= HasFailed(stream) && CountsAsUnread(port, stream);
        state.blocks_other_port |= HasFailed(stream);
      } else {
        state.dependent_ports.push_back(id);
      }
    }
  }
  return states;
}

Instant HolderPlanner::GetSettlingEndTime() const {
  std::vector<Instant> times{Instant::min(), Instant::min()};
  for (const Probe& probe : probes_ | std::views::values) times.push_back(probe.slow_until);
  std::ranges::nth_element(times, times.begin() + 1, std::greater<>());
  return std::max(times[1] + kMinSettlingTime + GetHostShare(context_.host, kSettlingTimeSpread),
                  std::max(times[0], recovery_time_) + GetHostShare(context_.host, kReturnSpread));
}

// Also pings the candidates that would be chosen if they answered.
std::vector<HostNumber> HolderPlanner::ChooseHolders(const HolderStates& listed, bool is_first_choice) {
  const Instant now = context_.now;
  std::vector<HostNumber> chosen;
  std::vector<HostNumber> unproven;
  std::vector<HostNumber> avoided_hosts;
  bool has_unlisted_choice = false;
  std::vector<const policy::Host*> hosts;
  for (const HostNumber number : candidates_) {
    if (const policy::Host* host = context_.store.FindHost(number)) hosts.push_back(host);
  }
  // The selector's spread over failure domains still comes first.
  std::ranges::stable_partition(hosts, [&](const policy::Host* host) {
    const auto probe = probes_.find(host->number);
    return probe == probes_.end() || probe->second.slow_until <= now || listed.contains(host->number);
  });
  // Moving to a better-ranked host can wait. Its fill would congest the network again.
  if (const Instant end_time = GetSettlingEndTime(); now < end_time) {
    std::ranges::stable_partition(hosts, [&](const policy::Host* host) { return listed.contains(host->number); });
    next_plan_ = std::min(next_plan_, end_time);
  }
  const policy::Host* const owner = context_.store.FindHost(context_.host);
  HolderSelector selector(owner != nullptr ? *owner : policy::Host(), hosts);
  Duration max_silence{};
  for (const HolderState& state : listed | std::views::values) max_silence = std::max(max_silence, state.silence);
  size_t listing_count = listed.size();
  const auto is_too_slow = [&](const Probe& probe) {
    return probe.round_trip >= lease::kSlowRoundTrip && max_silence > 0s &&
           (max_silence < kMinSilentRoundTripCount * probe.round_trip || listing_count >= kMaxListingCountWhileSlow);
  };
  const auto choose_host = [&](HostNumber host) {
    chosen.push_back(host);
    selector.AcceptHost();
  };
  while (!selector.empty() && chosen.size() < kHolderCount) {
    const HostNumber host = selector.TakeBestHost();
    Probe& probe = probes_[host];
    const auto found = listed.find(host);
    if (found == listed.end()) {
      const bool is_avoided = now < probe.avoided_until;
      if (is_avoided && !std::exchange(probe.was_delisted, true)) probe.usable_until = Instant::min();
      const bool has_answered = now < probe.usable_until && !is_too_slow(probe);
      const bool is_usable = is_first_choice || (has_answered && !is_avoided);
      if (has_answered && !is_usable && !probe.has_failed_again) avoided_hosts.push_back(host);
      if (is_usable) choose_host(host);
      has_unlisted_choice |= is_usable;
      listing_count += is_usable ? 1 : 0;
      // It must stay usable for as long as the request waits for a controller.
      if (!is_first_choice) unproven.push_back(host);
    } else if (!found->second.has_failed && !found->second.is_overdue) {
      choose_host(host);
    } else {
      unproven.push_back(host);
      const bool was_delisted = std::exchange(probe.was_delisted, false);
      probe.has_failed_again = (was_delisted || probe.has_failed_again) && now - kAvoidanceTime < probe.avoided_until;
      if (std::exchange(probe.avoided_until, now + kAvoidanceTime) > now) continue;
      probe.unanswered_ping_count = 0;
      ping_count_ = 0;
      next_ping_ = ping_limiter_.GetReadyTime(now);
    }
  }
  // The end of a partition can delist a holder that works. Without another candidate, it is listed anew at once.
  for (const HostNumber host : avoided_hosts | std::views::take(kHolderCount - chosen.size())) {
    chosen.push_back(host);
    has_unlisted_choice = true;
  }
  if (unproven.empty()) {
    ping_count_ = kQuickPingCount;
    for (const Probe& probe : probes_ | std::views::values) {
      if (probe.slow_until > now) next_plan_ = std::min(next_plan_, probe.slow_until);
    }
    return chosen;
  }
  if (next_ping_ <= now && context_.CanAdmit(now)) {
    ping_count_ = std::min(ping_count_ + 1, kQuickPingCount);
    const Duration interval =
        chosen.size() < kHolderCount || has_unlisted_choice ? kShortagePingInterval : kPingInterval;
    ping_limiter_.TakeToken(now, token_cost_ * static_cast<int>(unproven.size()));
    next_ping_ = ping_limiter_.GetReadyTime(now + (ping_count_ < kQuickPingCount ? kQuickPingInterval : interval));
    for (const HostNumber host : unproven) {
      ++probes_[host].unanswered_ping_count;
      SendPing(context_, host);
    }
  }
  next_plan_ = next_ping_ > now ? next_ping_ : now + kShortagePingInterval;
  return chosen;
}

std::vector<HostNumber> HolderPlanner::PlanHolders(const HolderStates& listed, bool is_first_choice) {
  const std::vector<HostNumber> chosen = ChooseHolders(listed, is_first_choice);
  const bool is_choice_final = chosen.size() == kHolderCount || ping_count_ == kQuickPingCount;
  const bool are_restored_ports_replicated =
      are_candidates_current_ && is_choice_final && chosen.size() >= GetMinHolderCount() &&
      std::ranges::all_of(chosen, [&](HostNumber host) { return listed.contains(host) && listed.at(host).is_filled; });
  const bool is_choice_filled = are_restored_ports_replicated && ArePortsRestored();
  const auto is_chosen = [&](HostNumber host) { return std::ranges::count(chosen, host) != 0; };
  const size_t working_count =
      chosen.size() + std::ranges::count_if(listed, [&](const auto& item) {
        return !item.second.has_failed && !item.second.is_overdue && !is_chosen(item.first) && !is_choice_filled;
      });
  std::vector<HostNumber> holders;
  for (const auto& [host, state] : listed) {
    // A failed holder may return with its replicas, so it stays unless enough others are listed. A restore that has
    // read the only other holder need not wait for that.
    const size_t min_count = state.blocks_restore && is_choice_final ? 1 : GetMinHolderCount();
    const bool is_removed = state.has_failed
                                ? state.needs_delisting && (state.dependent_ports.empty() || state.blocks_other_port) &&
                                      working_count >= min_count
                                : !state.is_overdue && !is_chosen(host) && is_choice_filled;
    const bool is_replaced = state.is_overdue && (state.is_dispensable || state.dependent_ports.empty()) &&
                             chosen.size() == kHolderCount && are_restored_ports_replicated;
    if (!is_removed && !is_replaced) holders.push_back(host);
  }
  for (const HostNumber host : chosen) {
    if (!listed.contains(host) && holders.size() < policy::kMaxHolderCount) holders.push_back(host);
  }
  std::ranges::sort(holders);
  return holders;
}

void HolderPlanner::PlanDelistings(const ReplicatedPort& port, const HolderStates& listed,
                                   policy::PlacementRequest& request) const {
  const bool is_replaced =
      port.IsRestored() && listed.size() >= GetMinHolderCount() && std::ranges::all_of(listed, [&](const auto& item) {
        const auto found = port.streams().find(item.first);
        return found != port.streams().end() && found->second.IsFilled();
      });
  const conntrack::PartitionHeader& header = *port.partition().header;
  for (const auto& [host, stream] : port.streams()) {
    if (request.delistings.size() == kMaxDelistingsPerRequest) return;
    if (HasFailed(stream) && PrefersRenewal(port, stream)) {
      if (IsDispensable(port, stream) && !stream.is_suspended) {
        request.delistings.push_back(
            {header.port, header.binding, stream.listing, /*is_restored=*/true, /*is_renewal=*/true});
      }
      continue;
    }
    if (HasFailed(stream) && NeedsDeferral(port, stream) &&
        !(CountsAsUnread(port, stream) && port.CanAbandonHolder())) {
      request.delistings.push_back({.port = header.port,
                                    .binding = header.binding,
                                    .listing = stream.listing,
                                    .deferring_writer = header.writer});
      continue;
    }
    if (!stream.listing.is_exception) continue;
    if (CanEndDeferral(port, stream, *request.holders)) {
      request.delistings.push_back({header.port, header.binding, stream.listing, /*is_restored=*/true});
      continue;
    }
    // Delisting the exception of one of the host's holders would only make it discard a good replica.
    const bool remains_holder = std::ranges::count(*request.holders, host) != 0;
    if (HasFailed(stream) ? IsDispensable(port, stream) && (CountsAsUnread(port, stream) || !remains_holder)
                          : is_replaced && !listed.contains(host)) {
      request.delistings.push_back({header.port, header.binding, stream.listing, port.IsRestored()});
    }
  }
}

// A departing holder falls silent once it knows of the commit. Its pong has the committed epoch.
void HolderPlanner::PingSilentHosts() {
  if (context_.IsCommitted(context_.pages.progress().placement_epoch)) {
    commit_ping_count_ = 0;
  } else if (context_.now >= next_commit_ping_ && !silent_hosts_.empty()) {
    for (const HostNumber host : silent_hosts_) SendPing(context_, host);
    // Overloaded relays can delay the commit for seconds, at every switch.
    next_commit_ping_ =
        context_.now + (++commit_ping_count_ < kQuickCommitPingCount ? kQuickPingInterval : kShortagePingInterval);
  }
}

// A pong tells the failure of a port's holders in other zones from the isolation of this zone.
void HolderPlanner::PingOtherZones() {
  if (context_.now < next_zone_ping_ ||
      std::ranges::none_of(ports_ | std::views::values, &ReplicatedPort::AwaitsOtherZone))
    return;
  next_zone_ping_ = context_.now + kShortagePingInterval;
  for (const HostNumber host : candidates_) {
    if (context_.FindZone(host) != context_.FindZone(context_.host)) SendPing(context_, host);
  }
}

Instant HolderPlanner::GetNextDeadline() const {
  if (awaits_plan_end_time_) return context_.now;
  const Instant deadline =
      std::max(needs_plan_ ? earliest_plan_ : next_plan_, plan_limiter_.GetReadyTime(context_.now));
  if (silent_hosts_.empty() || context_.CanAdmit(context_.now)) return deadline;
  return std::max(deadline, earliest_plan_ + kPlanPauseWithoutLease);
}

void HolderPlanner::Tick(bool has_silent_stream, bool is_congested) {
  const Instant now = context_.now;
  if (now < GetNextDeadline()) return;
  const Duration interval = kMinPlanInterval + kPlanIntervalPerPort * ports_.size();
  const Instant previous_earliest_plan = std::exchange(earliest_plan_, now + interval);
  if (std::exchange(awaits_plan_end_time_, false)) {
    const Duration plan_duration = now - (previous_earliest_plan - interval);
    const Duration pause = std::min(kLongPlanPauseFactor * plan_duration, kMaxLongPlanPause);
    earliest_plan_ = std::max(earliest_plan_, now + pause);
    next_plan_ = std::max(next_plan_, earliest_plan_);
    return;
  }
  const policy::HostPlacement placement = context_.store.GetHostPlacement(context_.host);
  needs_plan_ = false;
  if (now < idle_until_ && !has_silent_stream && placement.epoch == idle_placement_epoch_) {
    next_plan_ = idle_until_;
    return;
  }
  awaits_plan_end_time_ = ports_.size() >= kLongPlanPortCount;
  next_plan_ = Instant::max();
  token_cost_ = is_congested ? kCongestedTokenCost : 1;
  const auto previous_request_key = last_request_key_;
  MakePlan(placement);
  if ((has_silent_stream || is_congested) && last_request_key_ == previous_request_key)
    plan_limiter_.TakeToken(now, token_cost_);
  const bool is_idle = awaits_plan_end_time_ && next_plan_ > now + kMaxIdlePlanInterval && silent_hosts_.empty() &&
                       context_.IsCommitted(placement.epoch);
  idle_until_ = is_idle ? now + std::min<Duration>(kIdlePlanIntervalPerPort * ports_.size(), kMaxIdlePlanInterval)
                        : Instant::min();
  idle_placement_epoch_ = placement.epoch;
}

void HolderPlanner::MakePlan(const policy::HostPlacement& placement) {
  const Instant now = context_.now;
  SelectProbingPort();
  FindSilentHosts();
  PingSilentHosts();
  PingOtherZones();
  if (!context_.IsCommitted(placement.epoch)) return;

  const HolderStates listed = SummarizeHolders(placement);
  policy::PlacementRequest request{.holders = PlanHolders(listed, placement.epoch == 0),
                                   .holders_epoch = placement.epoch};
  for (const auto& [host, state] : listed) {
    if (std::ranges::count(*request.holders, host) != 0) continue;
    std::ranges::copy(state.dependent_ports, std::back_inserter(request.exempt_ports));
  }
  std::vector<PortId> self_listed_ports;
  for (const auto& [id, port] : ports_) {
    // Before the binding's commit, a wiped previous host may start without it, and write to the holders that this table
    // has read.
    if (!context_.IsCommitted(port.partition().header->binding)) continue;
    PlanDelistings(port, listed, request);
    if (port.own_listing() && port.IsRestored()) self_listed_ports.push_back(id);
  }
  // After a wipe, this host's own listing would count as a holder without a replica. No packet waits for these.
  for (const PortId id : self_listed_ports) {
    if (request.delistings.size() == kMaxDelistingsPerRequest) break;
    const ReplicatedPort& port = ports_.at(id);
    request.delistings.push_back({id, port.partition().header->binding, *port.own_listing(), /*is_restored=*/true});
  }
  if (std::ranges::equal(*request.holders, placement.holders, {}, {}, &policy::Listing::host)) request.holders.reset();
  if (!request.holders && request.delistings.empty()) return;
  for (const policy::PlacementRequest::Delisting& delisting : request.delistings)
    ports_.at(delisting.port).RecordDelistingRequest();
  const std::pair key(placement.epoch, request.delistings.empty() ? PortId{} : request.delistings.front().port);
  if (std::exchange(last_request_key_, key) != key || next_request_ <= now) {
    request_ = std::move(request);
    next_request_ = now + kRequestInterval;
  }
  next_plan_ = std::min(next_plan_, next_request_);
}

bool HolderPlanner::HasOutdatedReplica(HostNumber host) {
  const auto is_outdated = [&](const auto& item) {
    const auto& [id, port] = item;
    const auto found = port.streams().find(host);
    if (found == port.streams().end() || (CountsAsFilled(port, found->second) && !found->second.IsLagging()))
      return false;
    last_outdated_port_ = id;
    return true;
  };
  const auto start = ports_.lower_bound(last_outdated_port_);
  return std::any_of(start, ports_.end(), is_outdated) || std::any_of(ports_.begin(), start, is_outdated);
}

size_t HolderPlanner::CountMissingHolders() {
  const policy::HostPlacement placement = context_.store.GetHostPlacement(context_.host);
  const size_t filled_count = std::ranges::count_if(placement.holders, [&](const policy::Listing& listing) {
    return context_.IsCommitted(listing.since) && !HasOutdatedReplica(listing.host);
  });
  const size_t expected_count = std::min(candidates_.size(), kHolderCount);
  return expected_count - std::min(filled_count, expected_count);
}

bool HolderPlanner::AwaitsFirstHolders() const {
  return !candidates_.empty() && context_.store.GetHostPlacement(context_.host).epoch == 0;
}

}  // namespace epochwall::replica
