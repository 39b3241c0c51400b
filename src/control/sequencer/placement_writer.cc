#include "control/sequencer/placement_writer.h"

#include "common/logging.h"
#include "protocol/lease/timings.h"
#include "protocol/policy/placement_encoding.h"

namespace epochwall::sequencer {
namespace {

constexpr Duration kMinWriteInterval = 10ms;
// Up to 2.5 ms, so requests take at most a quarter of the time from edits.
constexpr size_t kChangesPerEpoch = 250;
constexpr Duration kIdleCheckInterval = 50ms;
constexpr Duration kSilenceCheckInterval = 10s;

}  // namespace

Instant PlacementWriter::Poll(Instant now) {
  if (state_.undo_count != log_.undo_count()) state_ = {.undo_count = log_.undo_count()};
  if (!log_.IsActive()) return Instant::max();
  UpdateFencedEpoch(now);
  replication::Replicator& replicator = log_.replicator();
  const Instant due_time = replicator.placement_queue().empty() ? state_.next_idle_check_time : state_.next_write_time;
  if (now < due_time) return due_time;
  if (replicator.committed_epoch() < state_.written_epoch || !log_.CanExecute(now) || log_.IsOutOfSpace() ||
      !replicator.CanCommit(now)) {
    return Instant::max();
  }
  WriteBatch(now);
  return replicator.placement_queue().empty() ? state_.next_idle_check_time : std::max(now, state_.next_write_time);
}

void PlacementWriter::WriteMetrics(MetricsWriter& writer) const {
  writer.AddCounter("controller_placement_epochs_total", "Epochs written to change holders, without an API request",
                    static_cast<double>(epoch_count_));
}

// An epoch may have committed earlier, under another controller. Counting from now only delays a delisting.
void PlacementWriter::UpdateFencedEpoch(Instant now) {
  auto& fence_times = state_.fence_times;
  const Epoch committed_epoch = log_.replicator().committed_epoch();
  if (committed_epoch > (fence_times.empty() ? state_.fenced_epoch : fence_times.back().first)) {
    fence_times.emplace_back(committed_epoch, now + lease::kDelistingDelay);
  }
  for (; !fence_times.empty() && fence_times.front().second <= now; fence_times.pop_front()) {
    state_.fenced_epoch = fence_times.front().first;
  }
}

// Time counts only while a majority of the relays answer. A live switch then moves to one of those, and is reported.
std::vector<HostNumber> PlacementWriter::FindSilentHosts(Instant now) {
  const Instant previous_check_time = state_.silence_check_time.emplace(state_.silence_check_time.value_or(now));
  if (now < previous_check_time + kSilenceCheckInterval) return {};
  state_.silence_check_time = now;
  replication::Replicator& replicator = log_.replicator();
  std::map<HostNumber, Duration> previous_silences = std::exchange(state_.silences, {});
  std::vector<HostNumber> silent_hosts;
  for (const policy::Host* host : replicator.store().ListHosts()) {
    const replication::HostStatus status = replicator.hosts().GetStatus(now, host->host_id);
    if (status.report_time >= previous_check_time) continue;
    const Duration silence = state_.silences[host->number] = previous_silences[host->number] + kSilenceCheckInterval;
    if (silence >= lease::kSilentHostTimeout) silent_hosts.push_back(host->number);
    if (silence == lease::kSilentHostTimeout) {
      spdlog::warn("no relay has heard {} for {} s; delisting it as a holder", host->host_id, silence / 1s);
    }
  }
  return silent_hosts;
}

void PlacementWriter::PrepareMigrations(Instant now, const Migrations& migrations) {
  prepared_migrations_.push_back(migrations);
  std::optional<proto::LogRecord> record =
      log_.replica().catalog().ExecutePlacementBatch({.migrations = *migrations}, now);
  if (!record) return;
  ++epoch_count_;
  log_.Append(now, *std::move(record));
}

std::set<std::pair<PortId, HostNumber>> PlacementWriter::ListPreparedDestinations() {
  std::erase_if(prepared_migrations_, [](const auto& migrations) { return migrations.expired(); });
  std::set<std::pair<PortId, HostNumber>> destinations;
  for (const Migrations::weak_type& reference : prepared_migrations_) {
    const Migrations migrations = reference.lock();
    for (const auto& [port, destination] : *migrations) destinations.emplace(port, destination);
  }
  return destinations;
}

void PlacementWriter::WriteBatch(Instant now) {
  const std::set<std::pair<PortId, HostNumber>> prepared_destinations = ListPreparedDestinations();
  api::PlacementBatch batch{.silent_hosts = FindSilentHosts(now), .fenced_epoch = state_.fenced_epoch};
  for (const auto& routed : log_.replicator().placement_queue().TakeRequests(now, kChangesPerEpoch)) {
    policy::PlacementRequest request = policy::DecodePlacementRequest(routed.request());
    // The host would lose every replica.
    if (request.holders && request.holders->empty()) request.holders.reset();
    std::erase_if(request.delistings, [&](const policy::PlacementRequest::Delisting& delisting) {
      return prepared_destinations.contains({delisting.port, delisting.listing.host});
    });
    batch.requests.push_back({routed.host_id(), std::move(request)});
  }
  state_.next_idle_check_time = now + kIdleCheckInterval;
  std::optional<proto::LogRecord> record = log_.replica().catalog().ExecutePlacementBatch(batch, now);
  if (!record) return;
  const Epoch epoch = record->epoch();
  state_.next_write_time = state_.next_idle_check_time = now + kMinWriteInterval;
  if (!log_.Append(now, *std::move(record)).empty()) return;
  state_.written_epoch = epoch;
  ++epoch_count_;
}

}  // namespace epochwall::sequencer
