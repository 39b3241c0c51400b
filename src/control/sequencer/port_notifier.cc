#include "control/sequencer/port_notifier.h"

#include <fmt/format.h>

#include "common/crypto.h"

namespace epochwall::sequencer {
namespace {

constexpr std::string_view kPlugged = "network-vif-plugged";
constexpr std::string_view kUnplugged = "network-vif-unplugged";
constexpr std::string_view kDeleted = "network-vif-deleted";

// A batch ends with the host that reaches either. Reading a host of 40 ports takes about 0.1 ms.
constexpr size_t kEventsPerBatch = 100;
constexpr size_t kHostsPerBatch = 4;
// Nova refuses a body of over 114,688 bytes by default, and an event has about 150.
constexpr size_t kMaxEventsPerRequest = 200;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kRecordInterval = 30s;
constexpr size_t kRowsPerRecord = 1000;  // With that many, a record is written before the interval has passed.

PortEvent MakeEvent(std::string_view name, const proto::Resource& port) {
  return {name, port.id(), port.port().device_id()};
}

// Whether a port may have gone down and come back between two reports of a host.
bool HasHiddenTransition(const api::HostPorts* previous, const api::HostPorts* current) {
  if (previous == nullptr || current == nullptr) return false;
  const uint64_t visible_count = std::ranges::count_if(
      previous->down_ports, [&](uint64_t port) { return !std::ranges::binary_search(current->down_ports, port); });
  return previous->process_nonce != current->process_nonce ||
         previous->removal_count + visible_count != current->removal_count;
}

}  // namespace

void PortNotifier::DiscardStaleState() {
  if (state_.undo_count != log_.undo_count()) state_ = {.undo_count = log_.undo_count()};
}

void PortNotifier::QueueHost(const std::string& host_id) {
  if (!sender_) return;
  DiscardStaleState();
  if (state_.queued_hosts.insert(host_id).second) state_.queue.push_back(host_id);
}

Instant PortNotifier::Poll(Instant now) {
  DiscardStaleState();
  if (!sender_ || !log_.IsActive()) return Instant::max();
  if (state_.next_batch_time == Instant::min()) {
    state_.next_batch_time = now;
    QueueHost("");
  }
  for (const std::string& host_id : log_.replica().catalog().TakeHostsWithChangedPorts()) {
    QueueHost(host_id);
    QueueHost("");
  }
  if (now >= state_.record_time) RecordDeliveries(now);
  const auto has_work = [this] { return !state_.is_sending && !state_.queue.empty(); };
  if (has_work() && now >= state_.next_batch_time) SendBatch(now, BuildBatch());
  return std::max(now, std::min(state_.record_time, has_work() ? state_.next_batch_time : Instant::max()));
}

// After a failure each batch has one host, so that an event which Nova always rejects holds up no other host's.
PortNotifier::Batch PortNotifier::BuildBatch() {
  Batch batch;
  for (size_t count = state_.has_failed ? 1 : kHostsPerBatch;
       count > 0 && !state_.queue.empty() && batch.events.size() < kEventsPerBatch; --count) {
    const std::string host_id = std::move(state_.queue.front());
    state_.queue.pop_front();
    state_.queued_hosts.erase(host_id);
    host_id.empty() ? AddDeletionEvents(batch) : AddHostEvents(host_id, batch);
  }
  return batch;
}

void PortNotifier::AddHostEvents(const std::string& host_id, Batch& batch) const {
  const api::Catalog& catalog = log_.replica().catalog();
  const api::RowStore& store = catalog.GetRows();
  const api::PortStatuses& statuses = catalog.GetPortStatuses();
  const auto is_active = [&](const proto::Resource& port) {
    return statuses.GetStatus(port) == proto::PortResource::ACTIVE;
  };
  HostState current{statuses.FindHost(host_id)};
  if (!current.report && statuses.GetPhase() != api::PortStatuses::Phase::kComplete) return;

  const std::vector<proto::Resource> ports = api::ListInstancePorts(store, host_id);
  if (current.report && !ports.empty()) {
    std::string summary = fmt::format("{} {}", current.report->process_nonce, current.report->removal_count);
    for (const proto::Resource& port : ports)
      summary += fmt::format(" {} {} {}", port.number(), port.epoch(), is_active(port));
    current.digest = ComputeFingerprint(summary);
  }

  const auto found = state_.notified_hosts.find(host_id);
  const HostState* const previous = found != state_.notified_hosts.end() ? &found->second : nullptr;
  const bool is_unknown = previous != nullptr
                              ? previous->is_uncertain
                              : !current.report || current.digest != api::ReadEventDigest(store, host_id);
  const bool repeats_plugged =
      is_unknown || (previous != nullptr && HasHiddenTransition(previous->report.get(), current.report.get()));
  for (const proto::Resource& port : ports) {
    if (!is_active(port)) {
      if (is_unknown) batch.events.push_back(MakeEvent(kUnplugged, port));
      continue;
    }
    const auto& entry = current.plugged_ports.emplace_back(
        port.number(), ComputeFingerprint(fmt::format("{} {}", port.port().binding(), port.port().device_id())));
    if (repeats_plugged || (previous != nullptr && !std::ranges::binary_search(previous->plugged_ports, entry)))
      batch.events.push_back(MakeEvent(kPlugged, port));
  }
  if (previous != nullptr) {
    for (const auto& entry : previous->plugged_ports) {
      if (std::ranges::binary_search(current.plugged_ports, entry)) continue;
      const std::optional<proto::Resource> port = store.FindResource(entry.first);  // It may have left the host.
      if (port && api::IsInstancePort(*port) && !is_active(*port)) batch.events.push_back(MakeEvent(kUnplugged, *port));
    }
  }
  batch.hosts[host_id] = std::move(current);
}

void PortNotifier::AddDeletionEvents(Batch& batch) {
  const api::RowStore& store = log_.replica().catalog().GetRows();
  const std::vector<proto::Resource> ports =
      api::ListDeletedInstancePorts(store, state_.unrecorded.deleted_ports, kEventsPerBatch);
  for (const proto::Resource& port : ports) {
    batch.deleted_ports.push_back(port.number());
    if (!api::IsUnbindingRecord(port)) {
      batch.events.push_back(MakeEvent(kDeleted, port));
      continue;
    }
    // If it has been bound or deleted since, its host or its deletion has the event.
    const std::optional<proto::Resource> current = store.FindResource(proto::Resource::kPort, port.id());
    if (current && api::IsInstancePort(*current) && !current->port().has_host() &&
        std::ranges::find(batch.events, port.id(), &PortEvent::port_id) == batch.events.end())
      batch.events.push_back(MakeEvent(kUnplugged, *current));
  }
  if (ports.size() == kEventsPerBatch) QueueHost("");
}

void PortNotifier::SendBatch(Instant now, Batch batch) {
  if (batch.events.empty()) return FinishBatch(now, batch, true);
  // A silent host may return with the digest that it had, which must not hide from a successor that it was unplugged.
  bool needs_record = false;
  for (const auto& [host_id, host] : batch.hosts) {
    if (host.report) continue;
    state_.unrecorded.host_digests.erase(host_id);
    if (api::ReadEventDigest(log_.replica().catalog().GetRows(), host_id) == 0) continue;
    state_.unrecorded.host_digests[host_id] = 0;
    needs_record = true;
  }
  if (needs_record && !RecordDeliveries(now)) return FinishBatch(now, batch, false);
  state_.is_sending = true;
  const auto shared_batch = std::make_shared<Batch>(std::move(batch));
  const auto finish = [this, shared_batch, undo_count = log_.undo_count()](Instant time, bool is_delivered) {
    if (undo_count != log_.undo_count()) return;
    state_.is_sending = false;
    state_.has_failed = !is_delivered;
    FinishBatch(time, *shared_batch, is_delivered);
  };
  // The catalog runs ahead of the log, and Nova detaches the interface of a port that is reported deleted.
  log_.AwaitCommit(now, [this, shared_batch, finish](Instant time, CommitOutcome outcome) {
    outcome == CommitOutcome::kCommitted ? SendEvents(shared_batch, 0, finish) : finish(time, false);
  });
}

void PortNotifier::SendEvents(const std::shared_ptr<Batch>& batch, size_t first,
                              const std::function<void(Instant, bool)>& finish) {
  const size_t end = std::min(first + kMaxEventsPerRequest, batch->events.size());
  const std::span events = std::span(batch->events).subspan(first, end - first);
  sender_({events.begin(), events.end()}, [=, this, undo_count = log_.undo_count()](Instant now, bool is_delivered) {
    if (!is_delivered || end == batch->events.size() || undo_count != log_.undo_count())
      return finish(now, is_delivered);
    SendEvents(batch, end, finish);
  });
}

void PortNotifier::FinishBatch(Instant now, Batch& batch, bool is_delivered) {
  if (!is_delivered) {
    ++failed_batch_count_;
    state_.next_batch_time = now + kRetryDelay;
    for (const auto& [host_id, host] : batch.hosts) {
      state_.notified_hosts[host_id].is_uncertain = true;
      QueueHost(host_id);
    }
    if (!batch.deleted_ports.empty()) QueueHost("");
    return;
  }
  delivered_event_count_ += batch.events.size();
  api::DeliveredEvents& unrecorded = state_.unrecorded;
  unrecorded.deleted_ports.insert(batch.deleted_ports.begin(), batch.deleted_ports.end());
  for (auto& [host_id, host] : batch.hosts) {
    if (host.digest == api::ReadEventDigest(log_.replica().catalog().GetRows(), host_id)) {
      unrecorded.host_digests.erase(host_id);
    } else {
      unrecorded.host_digests[host_id] = host.digest;
    }
    state_.notified_hosts[host_id] = std::move(host);
  }
  if (const size_t row_count = unrecorded.GetRowCount(); row_count > 0)
    state_.record_time = std::min(state_.record_time, row_count >= kRowsPerRecord ? now : now + kRecordInterval);
}

bool PortNotifier::RecordDeliveries(Instant now) {
  if (!log_.CanExecute(now) || log_.IsOutOfSpace()) {
    state_.record_time = now + kRetryDelay;
    return false;
  }
  state_.record_time = Instant::max();
  if (state_.unrecorded.GetRowCount() > 0)
    log_.Append(now, log_.replica().catalog().RecordDeliveredEvents(std::exchange(state_.unrecorded, {})));
  return true;
}

void PortNotifier::WriteMetrics(MetricsWriter& writer) const {
  if (!sender_) return;
  writer.AddCounter("controller_nova_events_total", "Events about ports that Nova has received",
                    static_cast<double>(delivered_event_count_));
  writer.AddCounter("controller_nova_failures_total", "Batches of events that Nova has not confirmed",
                    static_cast<double>(failed_batch_count_));
  writer.AddGauge("controller_nova_queued_hosts", "Hosts about whose ports Nova may be owed events",
                  static_cast<double>(state_.queue.size()));
}

}  // namespace epochwall::sequencer
