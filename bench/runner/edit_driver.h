// Submits a scenario's edits at their scheduled times, whatever became of earlier ones. It has its own thread, so
// that nothing else in the benchmark delays a submission or the reading of an acknowledgement.
#pragma once

#include <atomic>
#include <thread>

#include "absl/container/flat_hash_map.h"
#include "bench/runner/deployment.h"

namespace epochwall::bench {

using workload::RunTime;

struct EditOutcome {
  enum class State : uint8_t {
    kPending,
    kAcknowledged,
    kRefused,  // A 4xx: no effect.
    kUnknown,  // Retries did not resolve it.
    kSkipped,  // Its predecessor was not acknowledged.
  };

  State state = State::kPending;
  uint32_t attempt_count = 0;
  RunTime submit_delay = 0;  // From the scheduled time until the driver got to the edit.
  RunTime send_time = 0;
  RunTime response_time = 0;
  uint64_t epoch = 0;
  int status = 0;
  std::string error;
};

class EditDriver {
 public:
  // Opens its connections to the controllers, as a client that edits hundreds of times a second would have done.
  EditDriver(const cluster::ClusterDirectory& directory, const Deployment& deployment);
  ~EditDriver();

  // `origin` is the run's time 0.
  void Start(Instant origin);
  bool IsFinished() const { return finished_count_ == outcomes_.size(); }
  size_t acknowledged_count() const { return acknowledged_count_; }
  // Stops the thread. The result is indexed like the scenario's edits.
  std::vector<EditOutcome> TakeOutcomes();

 private:
  RunTime GetRunTime() const { return workload::ToRunTime(BootClock::now() - origin_); }
  void SubmitDueEdits();
  void Submit(uint32_t index);
  void HandleResponse(uint32_t index, const HttpResponse& response, uint32_t attempt_count);
  void Finish(uint32_t index, EditOutcome::State state);
  void Stop();

  const Deployment& deployment_;
  const std::vector<workload::Edit>& edits_;
  Instant origin_;
  EventLoop loop_;
  ApiClient api_;
  // Hostile tenants have their own connections, so that their queue is in the controllers and not here.
  ApiClient hostile_api_;
  Timer timer_;
  std::vector<uint32_t> schedule_;
  size_t next_position_ = 0;
  std::vector<EditOutcome> outcomes_;
  absl::flat_hash_map<uint32_t, uint32_t> waiting_successors_;
  std::atomic<size_t> finished_count_ = 0;
  std::atomic<size_t> acknowledged_count_ = 0;
  std::thread thread_;
};

inline bool IsHostileEdit(const workload::Scenario& scenario, const workload::Edit& edit) {
  return edit.tenant != workload::kNoIndex && scenario.tenants[edit.tenant].IsHostile();
}

}  // namespace epochwall::bench
