#include "control/sequencer/transition_resumer.h"

#include <fmt/format.h>

#include "common/logging.h"
#include "control/api/resources/assignment_updates.h"

namespace epochwall::sequencer {
namespace {

// Longer than a step takes, so a request that is still running is left alone.
constexpr Duration kCheckInterval = 3s;
constexpr size_t kMaxConcurrentStepCount = 8;

std::shared_ptr<api::ParsedRequest> MakeRequest(const api::NetworkTransition& transition, std::string token) {
  const auto request = std::make_shared<api::ParsedRequest>(
      HttpRequest{.method = "PUT",
                  .target = fmt::format("/v2.0/networks/{}", transition.network_id),
                  .headers = {{"x-auth-token", std::move(token)}},
                  .body = fmt::format(R"({{"network": {{"admin_state_up": {}}}}})", !transition.is_down)});
  // A later step never begins a transition, so this undoes no request that came in between.
  request->deletion_phase = api::DeletionPhase::kAfterFirstStep;
  request->is_resumed = true;
  request->resumed_key = transition.serialized_key;
  return request;
}

}  // namespace

void TransitionResumer::SubmitAssignmentSteps(Instant now) {
  if (outstanding_step_count_ > 0) return;
  std::vector<api::PendingAssignments> steps =
      api::ListPendingAssignments(log_.replica().catalog().GetRows(), kMaxConcurrentStepCount);
  if (steps == submitted_steps_ && now < step_retry_time_) return;  // They have failed.
  submitted_steps_ = steps;
  step_retry_time_ = now + kCheckInterval;
  outstanding_step_count_ = steps.size();
  for (const api::PendingAssignments& step : steps)
    submit_(now, api::MakeAssignmentStepRequest(step.project), [this] { --outstanding_step_count_; });
}

Instant TransitionResumer::Poll(Instant now) {
  if (!log_.IsActive()) {
    previous_transitions_.clear();
    return Instant::max();
  }
  SubmitAssignmentSteps(now);
  if (now < next_check_time_) return next_check_time_;
  next_check_time_ = now + kCheckInterval;
  if (outstanding_count_ > 0) return next_check_time_;
  std::vector<api::NetworkTransition> transitions = log_.replica().catalog().ListNetworkTransitions();
  for (const api::NetworkTransition& transition : transitions) {
    if (std::ranges::count(previous_transitions_, transition) == 0) continue;
    spdlog::info("resuming the interrupted change of admin_state_up of network {}", transition.network_id);
    ++outstanding_count_;
    submit_(now, MakeRequest(transition, tokens_.GetCurrentToken()), [this] { --outstanding_count_; });
  }
  previous_transitions_ = std::move(transitions);
  return next_check_time_;
}

}  // namespace epochwall::sequencer
