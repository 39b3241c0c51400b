#include "control/relay/fan_out.h"

#include <algorithm>

#include "protocol/lease/timings.h"

namespace epochwall::relay {
namespace {

using replication::LinkId;
using Listing = SwitchStream::Listing;

// A scope fans out up to 100 times a second.
constexpr replication::RateLimiter kScopeLimiter(10ms, 12);
// An update through a leaf takes one token. One that needs a write of its own takes more: at most 40,000 a second.
constexpr replication::RateLimiter kRelayLimiter(1250ns, 40'000);
constexpr int kDirectUpdateTokenCount = 20;
// A millisecond or two of building and sending.
constexpr size_t kTokensPerPoll = 3200;
// What an update that is built for one switch uses of them, besides its own tokens.
constexpr size_t kBuiltUpdateTokenCount = 20;
constexpr size_t kBuiltBytesPerToken = 2048;
// The turns of a relay that lacks records are this much shorter, because each reads a bounded number of them.
constexpr size_t kCatchUpTokenDivisor = 8;
// A link is prompt if its acknowledgements take no longer than this, plus as many of the relay's own mean turns. One
// spans up to four turns, and more often long ones.
constexpr Duration kMaxPromptAckDelay = replication::kMaxQueueDelay / 2;
constexpr int kTurnsPerAck = 8;
constexpr int kAveragedTurnCount = 8;
// With shorter turns, a relay sends each of 2,000 switches several pieces a second.
constexpr Duration kMinBusyTurnDelay = 2ms;
// Testing this many ports, addresses and group memberships against an edit's reach costs about as much as one update.
constexpr size_t kPortItemsPerUpdate = 500;
// If an edit reaches half of the first ports, at least this many, it wakes all hosts without testing the other ports.
constexpr size_t kMinSampledPortCount = 256;
// The first update of a switch that lacks more epochs takes a hundred times as long to build as a usual one.
constexpr Epoch kMaxInlineCatchUpEpochCount = 8192;
// As many bytes as the FragmentSender takes in a turn.
constexpr size_t kMaxPiecesPerTurn = 8;

// An update that its link cannot take at once is sent in fragments, which other switches' grants and updates pass.
size_t GetMaxUnfragmentedSize(const replication::LinkBudget& budget) {
  constexpr size_t kTrailerBytes = 1024;
  const size_t size = std::min(budget.free_size + kTrailerBytes, replication::kFragmentBytes);
  return std::max(size, budget.backlog_size + kTrailerBytes);
}

}  // namespace

FanOut::FanOut(Kind kind, replication::Replica& replica, LeafTransport& transport, replication::FragmentSender& sender)
    : kind_(kind), replica_(replica), transport_(transport), sender_(sender), update_limiter_(kRelayLimiter) {}

void FanOut::AddStream(Instant now, LinkId link, const proto::Subscription& subscription) {
  Stream& stream = *(
      streams_[link] = std::make_unique<Stream>(Stream{.link = link, .state = SwitchStream(subscription, overlaps_)}));
  links_by_host_id_[subscription.host_id()] = link;
  ++stream_counts_by_port_count_[stream.state.min_deferring_port_count()];
  IndexHost(stream);
  MarkStream(now, stream);
}

void FanOut::RemoveStream(LinkId link) {
  const Stream* stream = FindStream(link);
  if (stream == nullptr) return;
  streams_by_host_.erase(stream->host);
  links_by_host_id_.erase(stream->state.host_id());
  const auto count = stream_counts_by_port_count_.find(stream->state.min_deferring_port_count());
  if (--count->second == 0) stream_counts_by_port_count_.erase(count);
  streams_.erase(link);
}

LinkId FanOut::FindLink(const std::string& host_id) const {
  const auto found = links_by_host_id_.find(host_id);
  return found == links_by_host_id_.end() ? LinkId::kNone : found->second;
}

void FanOut::HandleRecord(Instant now, const proto::LogRecord& record, const policy::CommitResult& result,
                          std::span<const TenantId> deferred_tenants) {
  if (streams_.empty()) return;
  if (kind_ == Kind::kHedges) {
    recent_epochs_.emplace_back(now, record.epoch());
    while (recent_epochs_.front().first + lease::kFailoverTimeout < now) recent_epochs_.pop_front();
  }
  for (const policy::HostChange& change : result.host_changes) HandleHostChange(now, change.host);
  for (const proto::ScopeDelta& delta : record.deltas()) {
    const ScopeId scope{delta.scope()};
    if (std::ranges::count(deferred_tenants, scope) > 0) continue;
    const auto bounded = result.bounded_edits.find(scope);
    MarkScope(now, scope, bounded == result.bounded_edits.end() ? policy::EditReach::MakeUnbounded() : bounded->second);
  }
  for (const policy::PortChange& change : result.port_changes) {
    if (std::ranges::count(deferred_tenants, change.tenant) == 0) continue;
    for (const HostNumber host : {change.old_host, change.new_host}) {
      if (Stream* const stream = FindStreamOfHost(host)) MarkStream(now, *stream);
    }
  }
  for (const auto* subscriptions : {&result.added_subscriptions, &result.removed_subscriptions}) {
    for (const policy::Subscription& subscription : *subscriptions) {
      Stream* const stream = FindStreamOfHost(subscription.host);
      if (stream == nullptr) continue;
      stream->state.InvalidateScopes();
      MarkStream(now, *stream);
    }
  }
}

size_t FanOut::GetMinDeferringPortCount() const {
  const auto& counts = stream_counts_by_port_count_;
  if (counts.empty()) return 1;  // Only hedges remain, which need not have any edit.
  return counts.contains(0) ? SIZE_MAX : counts.rbegin()->first;
}

void FanOut::ReindexHosts(Instant now) {
  overlaps_ = {};
  for (Stream* const stream : ListStreams()) {
    IndexHost(*stream);
    stream->state.InvalidateScopes();
  }
  MarkScope(now, ScopeId::kCluster, policy::EditReach::MakeUnbounded());
}

void FanOut::ResumeStream(Instant now, LinkId link) {
  Stream* stream = FindStream(link);
  // The link may now have room for a lagging tenant's deltas in an update.
  if (stream != nullptr && (stream->marked_at || stream->state.preloader().HasWaitingTenant()) && CanSend(*stream))
    MarkStream(now, *stream);
}

void FanOut::FlushStream(Instant now, LinkId link) {
  if (Stream* stream = FindStream(link)) SendUpdate(now, *stream, {}, /*sends_watermark=*/true);
}

void FanOut::AddTurnDelay(Duration delay) { turn_delay_ += (delay - turn_delay_) / kAveragedTurnCount; }

void FanOut::WatchEpoch(Instant now, LinkId link, Epoch epoch) {
  if (Stream* stream = FindStream(link)) {
    stream->state.WatchEpoch(epoch);
    MarkStream(now, *stream);
  }
}

void FanOut::WatchAffectedHosts(Instant now, Epoch epoch) {
  if (streams_.empty() || epoch > replica_.head().epoch) return;
  for (const HostNumber host : replica_.GetPolicy().ListAffectedHosts(epoch)) {
    if (const Stream* const stream = FindStreamOfHost(host)) WatchEpoch(now, stream->link, epoch);
  }
}

void FanOut::RequestUpdate(Instant now, LinkId link) {
  if (Stream* stream = FindStream(link)) MarkStream(now, *stream);
}

bool FanOut::HandleReport(Instant now, LinkId link, const proto::SwitchReport& report) {
  Stream* stream = FindStream(link);
  if (stream == nullptr) return false;
  const bool is_watched = stream->state.HandleReport(report);
  if (stream->state.preloader().HandleReport(report)) {
    stream->state.InvalidateScopes();
    MarkStream(now, *stream);
  }
  ResumeStream(now, link);
  return is_watched;
}

bool FanOut::QueueGrant(Instant now, LinkId link, uint64_t nonce) {
  Stream* const stream = FindStream(link);
  if (stream == nullptr) return false;
  stream->nonce = nonce;
  EnqueueStream(now, *stream);
  return true;
}

Duration FanOut::GetQueueDelay(Instant now) const {
  return update_queue_.empty() ? Duration::zero() : now - update_queue_.front().queued_at;
}

Instant FanOut::Poll(Instant now, std::string_view grant, bool lacks_records) {
  const size_t max_token_count = kTokensPerPoll / (lacks_records ? kCatchUpTokenDivisor : 1);
  MarkStreamsOfDueScopes(now);
  for (poll_token_count_ = 0; poll_token_count_ < max_token_count && !update_queue_.empty();) {
    // Waking once per token would cost as much as the update.
    if (update_limiter_.GetReadyTime(now) > now) return now + 1ms;
    const LinkId link = update_queue_.front().link;
    update_queue_.pop_front();
    const int token_count = LeafTransport::IsChannel(link) ? 1 : kDirectUpdateTokenCount;
    poll_token_count_ += token_count;
    Stream* const stream = FindStream(link);
    if (stream == nullptr) continue;
    stream->is_queued = false;
    const GrantMessage answer{grant, std::exchange(stream->nonce, 0)};
    if (SendUpdate(now, *stream, answer, answer.nonce != 0)) {
      update_limiter_.TakeToken(now, token_count);
    } else if (answer.nonce != 0) {
      transport_.Send(link, answer.Serialize());
    }
  }
  if (!update_queue_.empty()) return now;
  return due_scopes_.empty() ? Instant::max() : due_scopes_.begin()->first;
}

bool FanOut::ContinueSnapshots(Instant now) {
  if (snapshot_queue_.empty()) return false;
  if (Stream* stream = FindStream(snapshot_queue_.front())) {
    std::vector<ScopeId> missing_scopes;
    const replication::LinkBudget budget = GetBudget(now, *stream);
    std::optional<absl::Cord> update =
        stream->state.BuildUpdate(replica_, committed_epoch_, budget, true, missing_scopes);
    if (!update) {
      if (!replica_.GetPolicy().CacheSnapshots(missing_scopes)) return true;
      missing_scopes.clear();
      update = stream->state.BuildUpdate(replica_, committed_epoch_, budget, true, missing_scopes);
    }
    stream->awaits_snapshots = false;
    SendBuiltUpdate(now, *stream, *std::move(update), budget);
  }
  snapshot_queue_.pop_front();
  return true;
}

bool FanOut::ContinuePreloads(Instant now) {
  size_t piece_count = 0;
  for (size_t count = preload_queue_.size(); count > 0 && piece_count < kMaxPiecesPerTurn; --count) {
    Stream* const stream = FindStream(preload_queue_.front());
    preload_queue_.pop_front();
    if (stream == nullptr) continue;
    // A small piece would pass the previous one, so a stream with queued messages waits for ResumePreload.
    stream->is_in_preload_queue =
        stream->state.preloader().HasWork() && sender_.GetQueuedMessageCount(stream->link) == 0;
    if (!stream->is_in_preload_queue) continue;
    preload_queue_.push_back(stream->link);
    absl::Cord piece =
        stream->state.preloader().BuildPiece(replica_.GetPolicy(), sender_.GetBudget(now, stream->link).window_size);
    if (piece.empty()) return true;  // It has exported a slice of the snapshot.
    sender_.SendInBackground(stream->link, std::move(piece));
    ++piece_count;
  }
  return piece_count > 0;
}

void FanOut::ResumePreload(LinkId link) {
  Stream* const stream = FindStream(link);
  if (stream != nullptr && stream->state.has_started() && stream->state.preloader().HasWork() &&
      !std::exchange(stream->is_in_preload_queue, true)) {
    preload_queue_.push_back(link);
  }
}

void FanOut::WriteMetrics(MetricsWriter& writer) const {
  writer.AddGauge("relay_switches", "Subscribed switches.", static_cast<double>(streams_.size()));
  writer.AddGauge("relay_snapshot_queue_length", "Switches waiting for snapshots to be built.",
                  static_cast<double>(snapshot_queue_.size()));
  writer.AddCounter("relay_updates_total", "Updates and watermarks sent to switches.",
                    static_cast<double>(update_count_));
  writer.AddCounter("relay_update_bytes_total", "Bytes of updates sent to switches.",
                    static_cast<double>(update_byte_count_));
  writer.AddHistogram("relay_fan_out_seconds", "From receiving a record to sending it, for each switch that needs it.",
                      update_delay_);
}

FanOut::Stream* FanOut::FindStream(LinkId link) {
  const auto found = streams_.find(link);
  return found == streams_.end() ? nullptr : found->second.get();
}

FanOut::Stream* FanOut::FindStreamOfHost(HostNumber host) {
  const auto found = streams_by_host_.find(host);
  return found == streams_by_host_.end() ? nullptr : found->second;
}

std::vector<FanOut::Stream*> FanOut::ListStreams() {
  std::vector<Stream*> streams;
  streams.reserve(streams_.size());
  for (auto& [link, stream] : streams_) streams.push_back(stream.get());
  std::ranges::sort(streams, {}, &Stream::link);
  return streams;
}

std::vector<FanOut::Stream*> FanOut::ListStreamsOfScope(ScopeId scope) {
  std::vector<Stream*> streams;
  for (const HostNumber host : replica_.GetPolicy().GetHostsOfScope(scope)) {
    if (Stream* const stream = FindStreamOfHost(host)) streams.push_back(stream);
  }
  return streams;
}

void FanOut::IndexHost(Stream& stream) {
  if (FindStreamOfHost(stream.host) == &stream) streams_by_host_.erase(stream.host);
  const policy::Host* host = replica_.store().FindHostById(stream.state.host_id());
  stream.host = host == nullptr ? HostNumber{} : host->number;
  if (host != nullptr) streams_by_host_[host->number] = &stream;
}

void FanOut::HandleHostChange(Instant now, HostNumber number) {
  const policy::Host* const host = replica_.store().FindHost(number);
  for (Stream* const stream : {FindStreamOfHost(number), host ? FindStream(FindLink(host->host_id)) : nullptr}) {
    if (stream == nullptr) continue;
    IndexHost(*stream);
    stream->state.InvalidateScopes();
    MarkStream(now, *stream);
  }
}

void FanOut::EnqueueStream(Instant now, Stream& stream) {
  if (!std::exchange(stream.is_queued, true)) update_queue_.push_back({stream.link, now});
}

void FanOut::MarkStream(Instant marked_at, Stream& stream) {
  stream.marked_at = std::min(marked_at, stream.marked_at.value_or(marked_at));
  EnqueueStream(marked_at, stream);
}

void FanOut::MarkScope(Instant now, ScopeId scope, const policy::EditReach& reach) {
  if (reach.IsEmpty()) return;
  ScopeSchedule& schedule = schedules_.try_emplace(scope, ScopeSchedule{kScopeLimiter}).first->second;
  schedule.reach.Add(reach);
  if (schedule.marked_at) return;
  schedule.marked_at = now;
  due_scopes_.emplace(schedule.limiter.GetReadyTime(now), scope);
}

void FanOut::MarkStreamsOfDueScopes(Instant now) {
  while (!due_scopes_.empty() && due_scopes_.begin()->first <= now) {
    const ScopeId scope = due_scopes_.extract(due_scopes_.begin()).mapped();
    ScopeSchedule& schedule = schedules_.at(scope);
    schedule.limiter.TakeToken(now);
    const Instant marked_at = *std::exchange(schedule.marked_at, std::nullopt);
    MarkHosts(marked_at, scope, std::exchange(schedule.reach, {}));
    if (!replica_.store().HasScope(scope)) schedules_.erase(scope);
  }
}

void FanOut::MarkHosts(Instant marked_at, ScopeId scope, const policy::EditReach& reach) {
  if (scope == ScopeId::kCluster) {  // Also held by switches whose host is not registered.
    for (Stream* const stream : ListStreams()) MarkStream(marked_at, *stream);
    return;
  }
  std::vector<Stream*> streams = ListStreamsOfScope(scope);
  const policy::Scope* const tenant = replica_.store().FindScope(scope);
  if (!reach.is_unbounded() && tenant != nullptr && tenant->port_item_count() <= kPortItemsPerUpdate * streams.size()) {
    std::vector<Stream*> reached_streams;
    size_t visited_count = 0, included_count = 0;
    const bool is_narrow = tenant->ports().VisitFrom({}, [&](const auto& entry) {
      if (reach.Includes(*entry.second)) {
        ++included_count;
        if (Stream* const stream = FindStreamOfHost(entry.second->host_number)) reached_streams.push_back(stream);
      }
      ++visited_count;
      return visited_count < kMinSampledPortCount || 2 * included_count < visited_count;
    });
    if (is_narrow) streams = std::move(reached_streams);
  }
  for (Stream* const stream : streams) MarkStream(marked_at, *stream);
}

// A small update must not pass a large one that is still being sent in fragments.
bool FanOut::CanSend(const Stream& stream) const {
  return !stream.awaits_snapshots && stream.state.CanSend(replica_) && !sender_.HasQueuedUpdate(stream.link);
}

// A switch without a leaf needs its own copy of the backlog either way.
replication::LinkBudget FanOut::GetBudget(Instant now, Stream& stream) {
  replication::LinkBudget budget = sender_.GetBudget(now, stream.link);
  BacklogAllowance& backlog = stream.backlog;
  if (!LeafTransport::IsChannel(stream.link) || (!backlog.has_lag() && backlog.GetSize(now) == 0)) return budget;
  if (sender_.GetAckDelay(now, stream.link) > kMaxPromptAckDelay + kTurnsPerAck * turn_delay_) {
    backlog.Revoke(now);
  } else if (turn_delay_ >= kMinBusyTurnDelay &&
             (stream.state.preloader().HasWork() || sender_.GetQueuedMessageCount(stream.link) > 0)) {
    backlog.HandleWaitingTransfer(now);
  }
  budget.backlog_size = backlog.GetSize(now);
  return budget;
}

bool FanOut::SendUpdate(Instant now, Stream& stream, const GrantMessage& grant, bool sends_watermark) {
  if (kind_ == Kind::kHedges) return SendHedge(now, stream);
  if (!CanSend(stream)) return false;
  if (LeafTransport::IsChannel(stream.link)) {
    const Listing listing = SendSharedUpdate(now, stream, grant, sends_watermark);
    if (listing != Listing::kNeedsBuildUpdate) return listing == Listing::kListed;
  }
  std::vector<ScopeId> missing_scopes;
  std::optional<absl::Cord> update;
  const replication::LinkBudget budget = GetBudget(now, stream);
  // ContinueSnapshots builds one in each turn, so that a returning zone does not delay the other switches' edits.
  if (stream.state.has_started() || replica_.head().epoch <= stream.state.sent_epoch() + kMaxInlineCatchUpEpochCount)
    update = stream.state.BuildUpdate(replica_, committed_epoch_, budget, sends_watermark, missing_scopes);
  if (!update) {
    stream.awaits_snapshots = true;
    // A running switch that gained a tenant has edits waiting behind it, so it passes those that are starting.
    snapshot_queue_.insert(stream.state.has_started() ? snapshot_queue_.begin() : snapshot_queue_.end(), stream.link);
    return false;
  }
  const std::string grant_bytes = grant.Serialize();
  const bool carries_grant = !update->empty() && update->size() + grant_bytes.size() <= GetMaxUnfragmentedSize(budget);
  if (carries_grant) update->Append(grant_bytes);
  SendBuiltUpdate(now, stream, *std::move(update), budget);
  return carries_grant;
}

Listing FanOut::SendSharedUpdate(Instant now, Stream& stream, const GrantMessage& grant, bool sends_watermark) {
  const auto get_budget = [&] { return GetBudget(now, stream); };
  const Listing listing = stream.state.ListDeltas(replica_, sends_watermark, get_budget, delta_update_);
  if (listing == Listing::kNothingToSend) stream.marked_at.reset();
  if (listing != Listing::kListed) return listing;
  const size_t sent_byte_count = transport_.SendUpdate(stream.link, replica_, delta_update_, grant);
  // Both conditions keep lookups out of the usual update. Nothing that is sent on a hedge's channel reaches its switch.
  if (sent_byte_count > replication::kMinUpdateBudgetBytes)
    sender_.CountBytes(transport_.FindLeaf(stream.link), sent_byte_count);
  stream.uncounted_byte_count += delta_update_.byte_count;
  if (kind_ == Kind::kSubscriptions && stream.uncounted_byte_count > replication::kMinUpdateBudgetBytes)
    sender_.CountBytes(stream.link, std::exchange(stream.uncounted_byte_count, 0));
  CountUpdate(now, stream, delta_update_.byte_count);
  return listing;
}

bool FanOut::SendHedge(Instant now, Stream& stream) {
  if (!recent_epochs_.empty()) stream.state.SkipThrough(recent_epochs_.front().second - 1);
  const Listing listing = SendSharedUpdate(now, stream, {}, /*sends_watermark=*/false);
  stream.state.SkipToHead(replica_);
  return listing == Listing::kListed;
}

void FanOut::SendBuiltUpdate(Instant now, Stream& stream, absl::Cord update, const replication::LinkBudget& budget) {
  poll_token_count_ += kBuiltUpdateTokenCount + update.size() / kBuiltBytesPerToken;
  if (update.empty()) return stream.marked_at.reset();
  CountUpdate(now, stream, update.size());
  if (LeafTransport::IsChannel(stream.link)) transport_.AnnounceUpdate(stream.link);
  sender_.SendUpdate(stream.link, std::move(update), GetMaxUnfragmentedSize(budget));
  ResumePreload(stream.link);
}

void FanOut::CountUpdate(Instant now, Stream& stream, size_t byte_count) {
  if (const auto marked_at = std::exchange(stream.marked_at, std::nullopt)) update_delay_.Observe(now - *marked_at);
  if (byte_count > replication::kMinFragmentBytes && stream.backlog.GetSize(now) > 0) stream.backlog.Renew(now);
  stream.backlog.HandleUpdate(now, !stream.state.preloader().lagging_tenants().empty());
  ++update_count_;
  update_byte_count_ += byte_count;
}

}  // namespace epochwall::relay
