#include "bench/runner/edit_driver.h"

#include <algorithm>

#include "absl/strings/numbers.h"

namespace epochwall::bench {
namespace {

using State = EditOutcome::State;

// Short enough to leave a paused or cut-off controller before its successor takes over.
constexpr Duration kSilenceTimeout = 170ms;
// Covers the longest control-plane outage that a workload is likely to schedule.
constexpr Duration kTotalTimeout = 180s;
constexpr size_t kMaxErrorSize = 300;

// Enough for the peak rate at 100 ms an edit. Past that, edits wait here, and the wait counts toward their latency.
size_t ChooseConnectionCount(const proto::Workload& workload) {
  double burst_rate = 0;
  for (const proto::WorkloadEvent& event : workload.events()) {
    if (event.type() == proto::WorkloadEvent::EDIT_BURST) burst_rate = std::max(burst_rate, event.per_second());
  }
  return static_cast<size_t>(std::clamp((workload.edits().edits_per_second() + burst_rate) / 10, 48.0, 512.0));
}

}  // namespace

EditDriver::EditDriver(const cluster::ClusterDirectory& directory, const Deployment& deployment)
    : deployment_(deployment),
      edits_(deployment.scenario.edits),
      api_(loop_, directory,
           {kSilenceTimeout, kTotalTimeout, true, ChooseConnectionCount(*deployment.scenario.workload)}),
      hostile_api_(loop_, directory, {10s, kTotalTimeout, false, ChooseConnectionCount(*deployment.scenario.workload)}),
      timer_(loop_),
      schedule_(workload::SortEditsBySubmission(edits_)),
      outcomes_(edits_.size()) {
  api_.OpenConnections();
  if (std::ranges::any_of(deployment.scenario.tenants, &workload::Tenant::IsHostile)) hostile_api_.OpenConnections();
}

void EditDriver::Start(Instant origin) {
  origin_ = origin;
  SubmitDueEdits();
  thread_ = std::thread([this] { loop_.Run(); });
}

EditDriver::~EditDriver() { Stop(); }

void EditDriver::Stop() {
  if (!thread_.joinable()) return;
  loop_.Post([this] { loop_.Stop(); });
  thread_.join();
}

std::vector<EditOutcome> EditDriver::TakeOutcomes() {
  Stop();
  return std::move(outcomes_);
}

void EditDriver::SubmitDueEdits() {
  const RunTime now = GetRunTime();
  for (; next_position_ < schedule_.size(); ++next_position_) {
    const uint32_t index = schedule_[next_position_];
    if (edits_[index].time > now) {
      timer_.StartAt(origin_ + workload::ToDuration(edits_[index].time), [this] { SubmitDueEdits(); });
      return;
    }
    outcomes_[index].submit_delay = now - edits_[index].time;
    Submit(index);
  }
}

void EditDriver::Submit(uint32_t index) {
  const workload::Edit& edit = edits_[index];
  const State predecessor_state =
      edit.predecessor == workload::kNoIndex ? State::kAcknowledged : outcomes_[edit.predecessor].state;
  if (predecessor_state == State::kPending) {
    waiting_successors_[edit.predecessor] = index;
    return;
  }
  if (predecessor_state != State::kAcknowledged) return Finish(index, State::kSkipped);
  outcomes_[index].send_time = GetRunTime();
  (IsHostileEdit(deployment_.scenario, edit) ? hostile_api_ : api_)
      .Send(deployment_.MakeEditRequest(edit), deployment_.GetEditToken(edit),
            [this, index](const HttpResponse& response, uint32_t count) { HandleResponse(index, response, count); });
}

void EditDriver::HandleResponse(uint32_t index, const HttpResponse& response, uint32_t attempt_count) {
  EditOutcome& outcome = outcomes_[index];
  outcome.response_time = GetRunTime();
  outcome.attempt_count = attempt_count;
  outcome.status = response.status;
  const auto epoch = response.headers.find("x-epochwall-epoch");
  if (IsSuccess(response.status) && epoch != response.headers.end() &&
      absl::SimpleAtoi(epoch->second, &outcome.epoch)) {
    ++acknowledged_count_;
    return Finish(index, State::kAcknowledged);
  }
  outcome.error = response.body.substr(0, kMaxErrorSize);
  Finish(index, response.status / 100 == 4 ? State::kRefused : State::kUnknown);
}

void EditDriver::Finish(uint32_t index, State state) {
  outcomes_[index].state = state;
  ++finished_count_;
  if (auto successor = waiting_successors_.extract(index)) Submit(successor.mapped());
}

}  // namespace epochwall::bench
