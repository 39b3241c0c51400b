#include "switch/pipeline/path_monitor.h"

#include <algorithm>

#include "common/apportion.h"
#include "switch/pipeline/send_time.h"

namespace epochwall::datapath {
namespace {

constexpr Duration kRequestInterval = 500ms;
constexpr Duration kRetryInterval = 250ms;
constexpr size_t kMaxRetriesPerTick = 8;
// A packet that a later request overtakes by this much is suspected, and counts as lost after kMaxDelay more.
constexpr Duration kMaxReorderingTime = 200ms;
constexpr Duration kMaxDelay = 2s;
// A path is silent once this many requests have had no answer for this long.
constexpr int kSilentRequestCount = 4;
constexpr Duration kSilenceTimeout = 1s;
// After the last packet, for a host that may be gone for good.
constexpr Duration kRetryTimeout = 10min;
// Time without a packet from the peer counts this many times as much as time without a request.
constexpr int kSuspicionFactor = 16;

}  // namespace

PathMonitor::PathMonitor(Context& context, DropLog& drops)
    : context_(context), drops_(drops), store_(context.pages), disturbance_time_(context.now) {
  conntrack::PageStore::Progress& progress = context.pages.progress();
  if (progress.start_count++ == 0) progress.creation_unix_ns = Duration(context.wall_time.time_since_epoch()).count();
  for (PeerCounters* counters : store_.LoadRecords()) {
    index_[counters->peer] = &(paths_[counters->peer] = {.counters = counters});
  }
}

PathMonitor::Path& PathMonitor::GetPath(Endpoint peer) {
  Path*& path = index_[peer];
  if (path == nullptr) path = &(paths_[peer] = {.counters = &store_.AddRecord(peer), .explained_time = context_.now});
  return *path;
}

void PathMonitor::RecordSent(TenantId tenant, Endpoint peer, uint64_t packet_count) {
  if (tenant == kUnknownTenant) return;
  Path& path = GetPath(peer);
  path.counters->sent_count += packet_count;
  path.send_time = context_.now;
  const auto found = std::ranges::find(path.counts, tenant, &TenantCounts::value_type::first);
  (found != path.counts.end() ? *found : path.counts.emplace_back(tenant, 0)).second += packet_count;
  if (std::exchange(path.is_pending, true)) return;
  path.request_time = path.receive_time = context_.now;
  path.unanswered_count = 0;
  pending_.push_back(&path);
  tick_time_ = std::min(tick_time_, context_.now + kRetryInterval);
}

void PathMonitor::RecordReceived(const ReceivedPackets& packets) {
  Path& path = GetPath(packets.peer);
  path.counters->received_count += packets.packet_count;
  if (path.clock_offset && IsDelayed(packets.send_time, context_.now + *path.clock_offset))
    path.delayed_packet_time = context_.now;
}

void PathMonitor::RecordOverflow(uint64_t packet_count) {
  context_.pages.progress().tunnel_overflow_count += packet_count;
  disturbance_time_ = context_.now;
}

void PathMonitor::SendRequest(Endpoint peer) {
  Path& path = GetPath(peer);
  path.request_time = context_.now;
  if (path.unanswered_count++ == 0) path.first_unanswered_time = context_.now;
  const auto time = static_cast<uint64_t>(context_.now.time_since_epoch().count());
  context_.outbox.Add(peer, MessageWriter(MessageType::kCountRequest, {time, path.counters->sent_count}));
}

bool PathMonitor::HandleMessage(Endpoint peer, MessageType type, packet::Reader body) {
  const Instant now = context_.now;
  const auto [time, sent_count] = ReadFields<2>(body);
  if (type == MessageType::kCountRequest) {
    if (!body.is_valid() || time > INT64_MAX / 2) return false;
    Path& path = GetPath(peer);
    path.clock_offset = Instant(Duration(time)) - now;
    const auto get_age = [&](Instant instant) { return static_cast<uint64_t>((now - instant).count()); };
    context_.outbox.Add(peer,
                        MessageWriter(MessageType::kCountAnswer,
                                      {time, sent_count, path.counters->received_count, get_age(disturbance_time_),
                                       get_age(context_.worker->output.GetTunnelReadTime(now)),
                                       path.delayed_packet_time && now < *path.delayed_packet_time + kMaxDelay}));
    return true;
  }
  const auto [received_count, disturbance_age, backlog_age] = ReadFields<3>(body);
  if (!body.is_valid() || std::max({time, sent_count, received_count, disturbance_age, backlog_age}) > INT64_MAX / 2)
    return false;
  const bool delays_packets = body.Read<uint64_t>() != 0;  // 0.2.0 omits it.
  Path& path = GetPath(peer);
  const Instant request_time{Duration(time)};
  if (request_time < std::max(path.answer_time, context_.start_time) || request_time > now) return true;
  if (IsSilent(now, path)) path.recovery_time = now;
  path.answer_time = now;
  path.unanswered_count = 0;
  if (request_time - Duration(backlog_age) < path.checkpoint_time + kMaxReorderingTime) return true;
  CompareCounts(path, received_count, now - Duration(disturbance_age), delays_packets);
  path.checkpoint_time = now;
  path.checkpoint_count = std::min(sent_count, path.counters->sent_count);
  path.previous_counts.swap(path.counts);
  path.counts.clear();
  return true;
}

void PathMonitor::CompareCounts(Path& path, uint64_t received_count, Instant disturbance_time, bool delays_packets) {
  const auto min_gap = static_cast<int64_t>(path.checkpoint_count - received_count);
  const auto max_gap = static_cast<int64_t>(path.counters->sent_count - received_count);
  const bool is_disturbed = disturbance_time >= std::exchange(path.explained_time, context_.now);
  std::vector<SuspectedLoss>& losses = path.suspected_losses;
  // While the path delays packets, any that has arrived since may be a suspected one, and newer ones fill the gap.
  for (SuspectedLoss& loss : losses) {
    loss.gap = std::min(loss.gap, delays_packets ? static_cast<int64_t>(loss.sent_count - received_count) : max_gap);
  }
  while (!losses.empty() && (is_disturbed || context_.now >= losses.front().deadline)) {
    RecordLoss(path, losses.front());
    losses.erase(losses.begin());
  }
  if (is_disturbed || max_gap < path.explained_gap) path.explained_gap = max_gap;
  if (min_gap <= path.explained_gap || (!losses.empty() && min_gap <= losses.back().gap)) return;
  // What a silence lost is found by the first two answers after it, and says nothing about the path as it is now.
  losses.push_back({min_gap, context_.now + kMaxDelay, path.previous_counts, path.recovery_time >= path.checkpoint_time,
                    path.checkpoint_count});
}

void PathMonitor::RecordLoss(Path& path, const SuspectedLoss& loss) {
  if (loss.gap <= path.explained_gap) return;
  const uint64_t lost_count = loss.gap - std::exchange(path.explained_gap, loss.gap);
  path.counters->lost_count += lost_count;
  if (!loss.follows_silence) path.loss_time = context_.now;
  const auto record_drop = [&](TenantId tenant, uint64_t packet_count) {
    drops_.RecordSample({.reason = DropReason::kTunnelLoss,
                         .tenant = tenant,
                         .packet_count = packet_count,
                         .peer = path.counters->peer});
  };
  if (!Apportion(lost_count, loss.counts, record_drop)) record_drop({}, lost_count);
}

void PathMonitor::Tick() {
  const Instant now = context_.now;
  if (now < tick_time_) return;
  std::erase_if(pending_, [&](Path* path) {
    path->is_pending = (!path->counts.empty() || !path->previous_counts.empty() || !path->suspected_losses.empty()) &&
                       now < path->send_time + kRetryTimeout;
    return !path->is_pending;
  });
  const auto get_urgency = [&](const Path* path) {
    if (NeedsConfirmation(now, *path)) return Duration::max();
    return now - path->request_time + kSuspicionFactor * (now - std::max(path->receive_time, path->request_time));
  };
  std::vector<Path*> unanswered;
  const Path* most_urgent = nullptr;
  for (Path* path : pending_) {
    const uint64_t received_count = path->counters->received_count;
    if (std::exchange(path->seen_received_count, received_count) != received_count) path->receive_time = now;
    if (path->unanswered_count > 0) {
      unanswered.push_back(path);
    } else if (most_urgent == nullptr || get_urgency(path) > get_urgency(most_urgent)) {
      most_urgent = path;
    }
  }
  // A peer that has sent a packet since the last request will probably answer.
  std::ranges::stable_sort(unanswered, {}, [&](const Path* path) {
    return std::pair(IsSilent(now, *path) && path->receive_time <= path->request_time, path->request_time);
  });
  unanswered.resize(std::min(unanswered.size(), kMaxRetriesPerTick));
  for (const Path* path : unanswered) {
    if (retry_limiter_.GetReadyTime(now) > now) break;
    retry_limiter_.TakeToken(now);
    SendRequest(path->counters->peer);
  }
  if (most_urgent != nullptr && now >= next_request_time_) {
    SendRequest(most_urgent->counters->peer);
    next_request_time_ = now + kRequestInterval;
  }
  tick_time_ = pending_.empty() ? Instant::max() : now + (unanswered.empty() ? kRequestInterval : kRetryInterval);
}

bool PathMonitor::IsSilent(Instant now, const Path& path) {
  return path.is_pending && path.unanswered_count >= kSilentRequestCount &&
         now - path.first_unanswered_time >= kSilenceTimeout;
}

// A path that has just been reported waits for its turn, so that lossy paths cannot take all requests.
bool PathMonitor::NeedsConfirmation(Instant now, const Path& path) {
  if (path.suspected_losses.empty() || now < path.loss_time + kRecentLossTime) return false;
  const Instant deadline = path.suspected_losses.front().deadline;
  return path.request_time < deadline && deadline <= now;
}

PathView PathMonitor::DescribePath(Instant now, TenantId tenant, Endpoint peer) const {
  const auto found = index_.find(peer);
  if (found == index_.end()) return {.peer = peer};
  const Path& path = *found->second;
  PathView view{.peer = peer,
                .sent_count = path.counters->sent_count,
                .received_count = path.counters->received_count,
                .lost_count = path.counters->lost_count,
                .answer_time = path.answer_time,
                .silence = IsSilent(now, path) ? now - path.first_unanswered_time : Duration::zero(),
                .has_recent_loss = now < path.loss_time + kRecentLossTime};
  for (const auto& [sender, count] : path.counts) {
    if (tenant == TenantId{} || sender == tenant) view.unconfirmed_count += count;
  }
  return view;
}

std::vector<PathView> PathMonitor::ListPaths(Instant now, TenantId tenant) const {
  std::vector<PathView> views;
  views.reserve(paths_.size());
  for (const auto& [peer, path] : paths_) views.push_back(DescribePath(now, tenant, peer));
  return views;
}

}  // namespace epochwall::datapath
