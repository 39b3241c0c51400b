#include "control/sequencer/sequencer.h"

namespace epochwall::sequencer {
namespace {

// A write whose ports' placements keep changing then migrates them unprepared, so that their hosts await its commit.
constexpr int kMaxPreparationCount = 3;

HttpResponse MakeInterruptedDeletionResponse() {
  return api::MakeErrorResponse(kUnavailableStatus, "DeletionInterrupted",
                                "Only a part of the resource may have been deleted or changed; repeat the request.");
}

api::RequestTime AdvanceTime(const api::RequestTime& time, Instant now) {
  return {now, time.wall + (now - time.monotonic)};
}

// Passes on only the first response: an extension that fails may have given one already.
Sequencer::Responder MakeSingleResponder(Sequencer::Responder respond) {
  return [shared = std::make_shared<Sequencer::Responder>(std::move(respond))](Instant now, HttpResponse response) {
    if (*shared) std::exchange(*shared, nullptr)(now, std::move(response));
  };
}

}  // namespace

void RunOrFail(Instant now, const Sequencer::Responder& respond, absl::FunctionRef<void()> task) {
  try {
    task();
  } catch (const api::ApiError& error) {
    respond(now, error.MakeResponse());
  } catch (const std::exception& error) {
    respond(now, api::ReportInternalError(error));
  }
}

Sequencer::Sequencer(const LogOptions& options, LogStore& store, replication::LinkTransport& transport,
                     Executor& executor)
    : executor_(executor),
      read_wall_clock_(options.read_wall_clock),
      log_(options, store, transport, executor),
      scheduler_(log_, executor, options.max_foreground_work),
      transition_resumer_(log_, options.catalog.admin_token,
                          [this](Instant now, auto request, const auto& on_response) {
                            Submit({now, read_wall_clock_()}, std::move(request),
                                   [on_response](Instant, const HttpResponse&) { on_response(); });
                          }) {}

void Sequencer::Submit(const api::RequestTime& time, std::shared_ptr<api::ParsedRequest> request, Responder respond) {
  SubmitAttempt(time, std::move(request), std::move(respond), /*preparation_count=*/0);
}

void Sequencer::SubmitAttempt(const api::RequestTime& time, std::shared_ptr<api::ParsedRequest> request,
                              Responder respond, int preparation_count) {
  ScheduledRequest scheduled{
      .request = std::move(request), .arrival = time, .allows_preparation = preparation_count < kMaxPreparationCount};
  const bool is_key_access = scheduled.request->is_key_lookup || scheduled.request->response_to_store;
  if (!extensions_.empty() && !is_key_access && scheduled.request->target.starts_with("/v1/")) {
    scheduled.intercept = [this, request = scheduled.request, respond](const api::RequestTime& execution_time) {
      return RunExtensions(request, execution_time, respond);
    };
  }
  scheduled.finish = [this, time, request = scheduled.request, respond = std::move(respond), preparation_count](
                         Instant now, api::Execution execution, SharedPrefix prefix) mutable {
    if (execution.outcome == api::Execution::Outcome::kNeedsPreparation) {
      // The arrival time stays, so that the queue's timeout covers all attempts.
      return PrepareMigrations(now, std::move(execution.migrations), std::move(respond), [=, this](Responder next) {
        SubmitAttempt(time, request, std::move(next), preparation_count + 1);
      });
    }
    respond = ChainDeletionStep(time, request, execution, std::move(respond));
    FinishExecution(AdvanceTime(time, now), *request, std::move(execution), std::move(prefix), std::move(respond));
  };
  scheduler_.Submit(std::move(scheduled));
}

void Sequencer::PrepareMigrations(Instant now, std::vector<api::Migration> migrations, Responder respond,
                                  std::function<void(Responder)> repeat) {
  if (log_.IsOutOfSpace()) return respond(now, MakeOutOfSpaceResponse());
  const auto prepared = std::make_shared<const std::vector<api::Migration>>(std::move(migrations));
  placement_writer_.PrepareMigrations(now, prepared);
  log_.AwaitCommit(
      now, [=, respond = std::move(respond), repeat = std::move(repeat)](Instant time, CommitOutcome outcome) {
        if (outcome != CommitOutcome::kCommitted) return respond(time, MakeNotActiveResponse());
        // The reference to `prepared` keeps the destinations listed until the response.
        repeat([prepared, respond](Instant end, HttpResponse response) { respond(end, std::move(response)); });
      });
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

void Sequencer::RunOnce(const HttpRequest& request, const api::Caller& caller, const api::RequestTime& time,
                        std::function<void(const api::RequestTime&, const Responder&)> run, Responder respond) {
  if (!api::IsKeyedWrite(request)) return run(time, respond);
  const auto [running_key, is_first] = running_keys_.emplace(caller.tenant, request.headers.at("idempotency-key"));
  if (!is_first) return respond(time.monotonic, MakeUnavailableResponse("an earlier attempt is still running", true));
  const Responder finish = [this, running_key, respond = std::move(respond)](Instant now, HttpResponse response) {
    running_keys_.erase(running_key);
    respond(now, std::move(response));
  };
  const Responder store = MakeSingleResponder([=, this](Instant now, HttpResponse response) {
    if (response.status == kNotActiveStatus || (response.status >= 400 && !api::IsFinalRefusal(response.status))) {
      return finish(now, std::move(response));
    }
    StoreResponse(AdvanceTime(time, now), request, std::move(response), finish);
  });
  const auto lookup = std::make_shared<api::ParsedRequest>(request);
  lookup->is_key_lookup = true;
  // The lookup's response is held like any other, so a controller that was replaced before it began runs nothing.
  Submit(time, lookup, [=, run = std::move(run)](Instant now, HttpResponse response) {
    if (response.status != api::kUnusedKeyStatus) return finish(now, std::move(response));
    RunOrFail(now, store, [&] { run(AdvanceTime(time, now), store); });
  });
}

void Sequencer::StoreResponse(const api::RequestTime& time, const HttpRequest& request, HttpResponse response,
                              Responder respond) {
  const auto write = std::make_shared<api::ParsedRequest>(request);
  write->response_to_store = std::move(response);
  Submit(time, write, [respond = std::move(respond)](Instant now, HttpResponse result) {
    const bool denies_effect = result.status / 100 == 4 && !api::IsFinalRefusal(result.status);
    respond(now, denies_effect ? MakeUnavailableResponse("its response could not be stored", true) : std::move(result));
  });
}

void Sequencer::HandleMessage(Instant now, replication::LinkId link, std::string_view message) {
  log_.HandleRelayMessage(now, link, message);
}

void Sequencer::HandleClose(Instant now, replication::LinkId link) { log_.replicator().HandleClose(now, link); }

Instant Sequencer::Poll(Instant now) {
  const Instant resumption_deadline = transition_resumer_.Poll(now);
  const Instant status_deadline = port_status_tracker_.Poll(now);
  claim_writer_.Poll(now);
  scheduler_.RunTurn(now);
  const Instant placement_deadline = placement_writer_.Poll(now);
  scheduler_.SetFencedEpoch(placement_writer_.fenced_epoch());
  const Instant upgrade_deadline = upgrade_monitor_.Poll(now);
  const Instant quarantine_deadline = quarantine_timer_.Poll(now);
  const Instant event_deadline = port_notifier_.Poll(now);
  const Instant deadline = std::min({placement_deadline, status_deadline, event_deadline, log_.Poll(now)});
  return std::min({deadline, upgrade_deadline, quarantine_deadline, resumption_deadline, scheduler_.Poll(now)});
}

void Sequencer::FinishExecution(const api::RequestTime& time, const HttpRequest& request, api::Execution execution,
                                SharedPrefix prefix, Responder respond) {
  const Instant now = time.monotonic;
  if (execution.outcome != api::Execution::Outcome::kDone) return respond(now, std::move(execution.response));
  const bool has_record = execution.record.has_value();
  if (has_record && log_.IsOutOfSpace()) {
    log_.replica().catalog().RollBack(execution.epoch - 1);
    return respond(now, MakeOutOfSpaceResponse());
  }
  if (has_record && log_.ProbeAddedRelay(now, *execution.record)) {
    log_.replica().catalog().RollBack(execution.epoch - 1);
    return respond(now, MakeUnavailableResponse("the added relay has not answered yet", /*may_have_effect=*/false));
  }
  if (has_record) {
    const std::string refusal = log_.Append(now, std::move(*execution.record), std::move(prefix));
    if (!refusal.empty()) {
      HttpResponse response = api::MakeErrorResponse(409, "Conflict", refusal);
      if (api::IsKeyedWrite(request)) return StoreResponse(time, request, std::move(response), std::move(respond));
      return HoldResponse(now, std::move(response), false, std::move(respond));
    }
  }
  HoldResponse(now, std::move(execution.response), has_record, std::move(respond));
}

Sequencer::Responder Sequencer::ChainDeletionStep(const api::RequestTime& time,
                                                  const std::shared_ptr<api::ParsedRequest>& request,
                                                  const api::Execution& execution, Responder respond) {
  const int expected_status = execution.response.status;
  const bool has_deleted_part = execution.needs_another_step;
  if (!has_deleted_part && !request->StartsDeletionInSteps(expected_status)) return respond;
  return [=, this](Instant now, HttpResponse response) {
    if (response.status != expected_status) return respond(now, std::move(response));  // It has not committed.
    request->deletion_phase = has_deleted_part ? api::DeletionPhase::kAfterFirstStep : api::DeletionPhase::kInSteps;
    Submit(AdvanceTime(time, now), request, [=](Instant end, HttpResponse result) {
      // Any other error would claim that the request had no effect.
      const bool denies_effect = has_deleted_part && result.status >= 400 && !api::NeedsNewRequest(result);
      respond(end, denies_effect ? MakeInterruptedDeletionResponse() : std::move(result));
    });
  };
}

bool Sequencer::RunExtensions(const std::shared_ptr<api::ParsedRequest>& request, const api::RequestTime& time,
                              const Responder& respond) {
  const std::optional<api::Caller> caller = log_.replica().catalog().Authenticate(*request, time.wall);
  if (!caller) return false;
  // Until the first commit after a takeover, the replicator's epochs are older than acknowledged edits.
  if (request->method == "GET" && committed_undo_count_ != log_.undo_count()) {
    log_.AwaitCommit(time.monotonic, [=, this](Instant now, CommitOutcome outcome) {
      if (outcome != CommitOutcome::kCommitted) return respond(now, MakeNotActiveResponse());
      committed_undo_count_ = log_.undo_count();
      Submit(AdvanceTime(time, now), request, respond);
    });
    return true;
  }
  const bool has_effect = request->method == "DELETE";
  const Responder finish = [has_effect, respond](Instant now, HttpResponse response) {
    if (has_effect && response.status == kNotActiveStatus) response = MakeUnavailableResponse("", true);
    respond(now, std::move(response));
  };
  // If the catalog is undone or reloaded before the extension responds, what it read may never commit.
  const bool is_wait = request->method == "GET" && request->target.starts_with("/v1/epochs/");
  const Responder hold =
      MakeSingleResponder([this, is_wait, finish = is_wait ? StartHold(time.monotonic, finish) : finish,
                           undo_count = log_.undo_count()](Instant now, HttpResponse response) {
        if (!log_.IsActive() || log_.undo_count() != undo_count) return finish(now, MakeNotActiveResponse());
        is_wait ? finish(now, std::move(response)) : HoldResponse(now, std::move(response), false, finish);
      });
  bool is_taken = true;
  RunOrFail(time.monotonic, hold, [&] {
    is_taken = std::ranges::any_of(
        extensions_, [&](const Extension& extension) { return extension(*request, *caller, time, hold); });
  });
  return is_taken;
}

Sequencer::Responder Sequencer::StartHold(Instant now, Responder respond) {
  struct State {
    std::optional<CommitOutcome> outcome;
    std::optional<HttpResponse> response;
  };
  const auto state = std::make_shared<State>();
  const auto finish_if_complete = [state, respond = std::move(respond)](Instant time) {
    if (!state->outcome || !state->response) return;
    respond(time, state->outcome == CommitOutcome::kCommitted ? *std::move(state->response) : MakeNotActiveResponse());
  };
  log_.AwaitCommit(now, [=](Instant time, CommitOutcome outcome) {
    state->outcome = outcome;
    finish_if_complete(time);
  });
  return [=](Instant time, HttpResponse response) {
    state->response = std::move(response);
    finish_if_complete(time);
  };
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
  claim_writer_.WriteMetrics(writer);
  port_notifier_.WriteMetrics(writer);
}

}  // namespace epochwall::sequencer
