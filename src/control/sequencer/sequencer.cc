#include "control/sequencer/sequencer.h"

namespace epochwall::sequencer {
namespace {

HttpResponse MakeOutOfSpaceResponse() {
  return api::MakeErrorResponse(507, "InsufficientStorage",
                                "etcd is out of disk space or has reached its quota. Edits resume when space returns.");
}

HttpResponse MakeInterruptedDeletionResponse() {
  return api::MakeErrorResponse(kUnavailableStatus, "DeletionInterrupted",
                                "Only a part of the resource may have been deleted; repeat the request.");
}

}  // namespace

Sequencer::Sequencer(const LogOptions& options, LogStore& store, replication::LinkTransport& transport,
                     Executor& executor)
    : executor_(executor),
      log_(options, store, transport, executor),
      scheduler_(log_, executor, options.max_foreground_work) {}

void Sequencer::Submit(const api::RequestTime& time, std::shared_ptr<api::ParsedRequest> request, Responder respond) {
  ScheduledRequest scheduled{std::move(request), time};
  if (!extensions_.empty() && scheduled.request->target.starts_with("/v1/")) {
    scheduled.intercept = [this, request = scheduled.request, respond](const api::RequestTime& execution_time) {
      return RunExtensions(*request, execution_time, respond);
    };
  }
  scheduled.finish = [this, time, request = scheduled.request, respond = std::move(respond)](
                         Instant now, api::Execution execution, SharedPrefix prefix) mutable {
    if (request->method == "DELETE") respond = ChainDeletionStep(time, request, execution, std::move(respond));
    FinishExecution(now, std::move(execution), std::move(prefix), std::move(respond));
  };
  scheduler_.Submit(std::move(scheduled));
}

void Sequencer::SubmitDryRun(const api::RequestTime& time, std::shared_ptr<api::ParsedRequest> request,
                             std::function<void(Instant now, api::Execution)> finish) {
  const auto finish_without_prefix = [finish = std::move(finish)](Instant now, api::Execution execution,
                                                                  const SharedPrefix&) {
    finish(now, std::move(execution));
  };
  scheduler_.Submit(
      {.request = std::move(request), .arrival = time, .finish = finish_without_prefix, .is_dry_run = true});
}

void Sequencer::HandleMessage(Instant now, replication::LinkId link, std::string_view message) {
  log_.HandleRelayMessage(now, link, message);
}

void Sequencer::HandleClose(Instant now, replication::LinkId link) { log_.replicator().HandleClose(now, link); }

Instant Sequencer::Poll(Instant now) {
  scheduler_.RunTurn(now);
  const Instant placement_deadline = placement_writer_.Poll(now);
  const Instant deadline = std::min(placement_deadline, log_.Poll(now));
  return std::min(deadline, scheduler_.Poll(now));
}

void Sequencer::FinishExecution(Instant now, api::Execution execution, SharedPrefix prefix, Responder respond) {
  if (execution.outcome != api::Execution::Outcome::kDone) return respond(now, std::move(execution.response));
  const bool has_record = execution.record.has_value();
  if (has_record && log_.IsOutOfSpace()) {
    log_.replica().catalog().RollBack(execution.epoch - 1);
    return respond(now, MakeOutOfSpaceResponse());
  }
  if (has_record) {
    const std::string refusal = log_.Append(now, std::move(*execution.record), std::move(prefix));
    if (!refusal.empty()) {
      return HoldResponse(now, api::MakeErrorResponse(409, "Conflict", refusal), false, std::move(respond));
    }
  }
  HoldResponse(now, std::move(execution.response), has_record, std::move(respond));
}

Sequencer::Responder Sequencer::ChainDeletionStep(const api::RequestTime& time,
                                                  const std::shared_ptr<api::ParsedRequest>& request,
                                                  const api::Execution& execution, Responder respond) {
  const int expected_status = execution.response.status;
  const bool has_deleted_part = execution.needs_another_step;
  const bool is_too_large = expected_status == 413 && request->deletion_phase == api::DeletionPhase::kAtomic;
  if (!has_deleted_part && !is_too_large) return respond;
  return [=, this](Instant now, HttpResponse response) {
    if (response.status != expected_status) return respond(now, std::move(response));  // It has not committed.
    request->deletion_phase = has_deleted_part ? api::DeletionPhase::kLaterStep : api::DeletionPhase::kFirstStep;
    Submit({now, time.wall + (now - time.monotonic)}, request, [=](Instant end, HttpResponse result) {
      // Any other error would claim that the request had no effect.
      respond(end, has_deleted_part && result.status >= 400 ? MakeInterruptedDeletionResponse() : std::move(result));
    });
  };
}

bool Sequencer::RunExtensions(const api::ParsedRequest& request, const api::RequestTime& time,
                              const Responder& respond) {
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

void Sequencer::WriteMetrics(MetricsWriter& writer) const {
  scheduler_.WriteMetrics(writer);
  log_.WriteMetrics(writer);
  placement_writer_.WriteMetrics(writer);
}

}  // namespace epochwall::sequencer
