#include "control/sequencer/sequencer.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"

namespace epochwall::sequencer {
namespace {

// A request costs its size plus this, so a project may queue about 8,000 small requests or three of the largest.
constexpr size_t kRequestOverheadBytes = 4 << 10;
constexpr size_t kMaxProjectQueueBytes = size_t{32} << 20;
constexpr size_t kMaxQueueBytes = size_t{256} << 20;
constexpr Duration kQueueTimeout = 5s;
constexpr Duration kExpiryInterval = 100ms;
// Between turns, the loop delivers etcd's and the relays' answers and other projects' requests.
constexpr int kRequestsPerTurn = 8;

HttpResponse MakeNotActiveResponse() { return {.status = kNotActiveStatus}; }

HttpResponse MakeOutOfSpaceResponse() {
  return api::MakeErrorResponse(507, "InsufficientStorage",
                                "etcd is out of disk space or has reached its quota. Edits resume when space returns.");
}

HttpResponse MakeQueueFullResponse() {
  return api::MakeErrorResponse(429, "TooManyRequests", "The project has too many requests waiting.");
}

}  // namespace

bool IsReadRequest(const HttpRequest& request) { return request.method == "GET" || request.method == "HEAD"; }

HttpResponse MakeUnavailableResponse(std::string_view problem, bool may_have_effect) {
  return api::MakeErrorResponse(
      kUnavailableStatus, "ServiceUnavailable",
      fmt::format("The request {}: {}.", may_have_effect ? "may or may not take effect" : "was not executed",
                  problem.empty() ? "the active controller was replaced, is unreachable or is overloaded" : problem));
}

Sequencer::Sequencer(const LogOptions& options, LogStore& store, replication::LinkTransport& transport)
    : log_(options, store, transport), queue_(kMaxProjectQueueBytes, kMaxQueueBytes) {}

void Sequencer::Submit(const api::RequestTime& time, std::shared_ptr<api::ParsedRequest> request, Responder respond) {
  if (!log_.IsActive()) return respond(time.monotonic, MakeNotActiveResponse());
  // Requests without a valid token share one queue.
  const std::optional<api::Caller> caller = log_.replica().catalog().Authenticate(*request, time.wall);
  const TenantId tenant = caller ? caller->tenant : TenantId{};
  const size_t cost = kRequestOverheadBytes + request->target.size() + request->body.size();
  if (!queue_.HasRoom(tenant, cost)) return respond(time.monotonic, MakeQueueFullResponse());
  queue_.Push(tenant, cost, {std::move(request), time, std::move(respond)});
}

void Sequencer::HandleMessage(Instant now, replication::LinkId link, std::string_view message) {
  log_.HandleRelayMessage(now, link, message);
}

void Sequencer::HandleClose(Instant now, replication::LinkId link) { log_.replicator().HandleClose(now, link); }

Instant Sequencer::Poll(Instant now) {
  for (int count = 0; count < kRequestsPerTurn && !queue_.empty() && log_.CanExecute(now); ++count) {
    Execute(now, queue_.Pop());
  }
  const Instant placement_deadline = placement_writer_.Poll(now);
  const Instant deadline = std::min(placement_deadline, log_.Poll(now));
  if (queue_.empty()) return deadline;
  return log_.CanExecute(now) ? now : std::min(deadline, RejectBlockedRequests(now));
}

void Sequencer::Execute(Instant now, QueuedRequest queued) {
  const Duration wait = now - queued.arrival.monotonic;
  queue_wait_.Observe(wait);
  if (wait >= kQueueTimeout) return queued.respond(now, MakeUnavailableResponse(log_.DescribeProblem(now), false));
  const api::RequestTime time{now, queued.arrival.wall + wait};
  if (RunExtensions(*queued.request, time, queued.respond)) return;

  api::Catalog& catalog = log_.replica().catalog();
  api::Execution execution = catalog.Execute(*queued.request, time);
  const bool has_record = execution.record.has_value();
  if (has_record && log_.IsOutOfSpace()) {
    catalog.RollBack(execution.epoch - 1);
    return queued.respond(now, MakeOutOfSpaceResponse());
  }
  if (has_record) {
    const std::string refusal = log_.Append(now, std::move(*execution.record));
    if (!refusal.empty()) {
      return HoldResponse(now, api::MakeErrorResponse(409, "Conflict", refusal), false, std::move(queued.respond));
    }
  }
  HoldResponse(now, std::move(execution.response), has_record, std::move(queued.respond));
}

bool Sequencer::RunExtensions(const api::ParsedRequest& request, const api::RequestTime& time,
                              const Responder& respond) {
  if (extensions_.empty() || !request.target.starts_with("/v1/")) return false;
  const std::optional<api::Caller> caller = log_.replica().catalog().Authenticate(request, time.wall);
  if (!caller) return false;
  // If the catalog is undone or reloaded before the extension responds, what it read may never commit.
  const Responder hold = [this, respond, undo_count = log_.undo_count()](Instant now, HttpResponse response) {
    if (!log_.IsActive() || log_.undo_count() != undo_count) return respond(now, MakeNotActiveResponse());
    HoldResponse(now, std::move(response), false, respond);
  };
  return std::ranges::any_of(extensions_,
                             [&](const Extension& extension) { return extension(request, *caller, time, hold); });
}

void Sequencer::HoldResponse(Instant now, HttpResponse response, bool has_record, Responder respond) {
  log_.AwaitCommit(now, [this, response = std::move(response), has_record, respond = std::move(respond)](
                            Instant time, CommitOutcome outcome) mutable {
    if (outcome == CommitOutcome::kCommitted) return respond(time, std::move(response));
    if (has_record && log_.IsOutOfSpace()) return respond(time, MakeOutOfSpaceResponse());
    if (has_record && outcome == CommitOutcome::kUnknown) {
      return respond(time, MakeUnavailableResponse(log_.DescribeProblem(time), true));
    }
    respond(time, MakeNotActiveResponse());
  });
}

Instant Sequencer::RejectBlockedRequests(Instant now) {
  if (!log_.IsActive()) {
    while (!queue_.empty()) queue_.Pop().respond(now, MakeNotActiveResponse());
    return Instant::max();
  }
  if (now >= next_expiry_time_) {
    next_expiry_time_ = now + kExpiryInterval;
    const auto has_expired = [&](const QueuedRequest& queued) {
      return now >= queued.arrival.monotonic + kQueueTimeout;
    };
    for (const QueuedRequest& queued : queue_.ExtractIf(has_expired)) {
      queued.respond(now, MakeUnavailableResponse(log_.DescribeProblem(now), false));
    }
  }
  return next_expiry_time_;
}

void Sequencer::WriteMetrics(MetricsWriter& writer) const {
  writer.AddGauge("controller_queued_requests", "Requests waiting to be executed", queue_.size());
  writer.AddHistogram("controller_queue_wait_seconds", "From a request's arrival to its execution", queue_wait_);
  log_.WriteMetrics(writer);
  placement_writer_.WriteMetrics(writer);
}

}  // namespace epochwall::sequencer
