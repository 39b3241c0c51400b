// One controller with no I/O: queues API requests fairly, executes them in one order, and answers each only once what
// the answer reveals has committed. ReplicatedLog has the protocol, and RequestScheduler the order.
//
// The daemon and the simulator drive it alike: Submit requests, pass on the events of the relay links, answer the calls
// to the LogStore and the Executor, and call Poll after each batch of these events and at the time that it returns.
#pragma once

#include <memory>
#include <set>

#include "control/sequencer/claim_writer.h"
#include "control/sequencer/placement_writer.h"
#include "control/sequencer/port_notifier.h"
#include "control/sequencer/port_status_tracker.h"
#include "control/sequencer/quarantine_timer.h"
#include "control/sequencer/request_scheduler.h"
#include "control/sequencer/transition_resumer.h"
#include "control/sequencer/upgrade_monitor.h"

namespace epochwall::sequencer {

class Sequencer final : public replication::LinkEndpoint {
 public:
  // Called once, possibly inside Submit. It must not call Submit.
  using Responder = std::function<void(Instant now, HttpResponse response)>;
  // Serves paths that write nothing to the log, for authenticated callers, on the active controller. Returns false for
  // a request that is not its own. It may respond later; the response is then held like any other.
  // What it throws fails the request. Only a DELETE may have an effect.
  using Extension = std::function<bool(const HttpRequest& request, const api::Caller& caller,
                                       const api::RequestTime& time, const Responder& respond)>;

  Sequencer(const LogOptions& options, LogStore& store, replication::LinkTransport& transport, Executor& executor);

  void AddExtension(Extension extension) { extensions_.push_back(std::move(extension)); }
  void Submit(const api::RequestTime& time, std::shared_ptr<api::ParsedRequest> request, Responder respond);
  // For extensions. Schedules a write like any other, but undoes it. `finish` gets the deltas or an error response.
  void SubmitDryRun(const api::RequestTime& time, std::shared_ptr<api::ParsedRequest> request,
                    std::function<void(Instant now, api::Execution)> finish);
  // For an extension's request that has an effect. Calls `run`, unless the request's Idempotency-Key has a response
  // already, and stores the response under that key.
  void RunOnce(const HttpRequest& request, const api::Caller& caller, const api::RequestTime& time,
               std::function<void(const api::RequestTime&, const Responder&)> run, Responder respond);

  void HandleMessage(Instant now, replication::LinkId link, std::string_view message) override;
  void HandleClose(Instant now, replication::LinkId link) override;
  Instant Poll(Instant now) override;

  void WriteMetrics(MetricsWriter& writer) const;
  ReplicatedLog& log() { return log_; }
  Executor& executor() { return executor_; }
  PortNotifier& port_notifier() { return port_notifier_; }

 private:
  void SubmitAttempt(const api::RequestTime& time, std::shared_ptr<api::ParsedRequest> request, Responder respond,
                     int preparation_count);
  // Lists the destinations of `migrations` as holders, and calls `repeat` once that has committed.
  void PrepareMigrations(Instant now, std::vector<api::Migration> migrations, Responder respond,
                         std::function<void(Responder)> repeat);
  void FinishExecution(const api::RequestTime& time, const HttpRequest& request, api::Execution execution,
                       SharedPrefix prefix, Responder respond);
  // Stores `response` under the key of `request`. If another copy was first, `respond` gets that one's response.
  void StoreResponse(const api::RequestTime& time, const HttpRequest& request, HttpResponse response,
                     Responder respond);
  // Returns `respond`, or a responder that starts the next step of `request`; see api::DeletionPhase.
  Responder ChainDeletionStep(const api::RequestTime& time, const std::shared_ptr<api::ParsedRequest>& request,
                              const api::Execution& execution, Responder respond);
  bool RunExtensions(const std::shared_ptr<api::ParsedRequest>& request, const api::RequestTime& time,
                     const Responder& respond);
  // For a GET that reads the catalog only at its start. The commit then overlaps with what it waits for.
  Responder StartHold(Instant now, Responder respond);
  void HoldResponse(Instant now, HttpResponse response, bool has_record, Responder respond);

  Executor& executor_;
  std::function<WallTime()> read_wall_clock_;
  ReplicatedLog log_;
  PlacementWriter placement_writer_{log_};
  PortNotifier port_notifier_{log_};
  PortStatusTracker port_status_tracker_{log_, std::bind_front(&PortNotifier::QueueHost, &port_notifier_)};
  UpgradeMonitor upgrade_monitor_{log_};
  QuarantineTimer quarantine_timer_{log_};
  RequestScheduler scheduler_;
  TransitionResumer transition_resumer_;
  ClaimWriter claim_writer_{log_, [this](Instant now, auto request, Responder respond) {
                              Submit({now, read_wall_clock_()}, std::move(request), std::move(respond));
                            }};
  std::vector<Extension> extensions_;
  std::set<std::pair<TenantId, std::string>> running_keys_;  // Of RunOnce().
  std::optional<uint64_t> committed_undo_count_;  // The log's undo_count() when an extension last saw a commit.
};

// Runs `task`, and answers its request with an error if it throws.
void RunOrFail(Instant now, const Sequencer::Responder& respond, absl::FunctionRef<void()> task);

}  // namespace epochwall::sequencer
