// Sends a plan as one transaction or, if it exceeds one, as several.
#pragma once

#include "cli/client/plan_steps.h"

namespace epochwall::client {

inline constexpr int kTooLargeStatus = 413;

// Replaces the API's "operations[INDEX]" by the location that caused that operation.
WriteResult SendTransaction(ApiClient& client, const std::string& target, const Plan& plan);

// Commits a plan that the API has refused as too large for one transaction.
class StepExecutor {
 public:
  // Throws CommandError if the steps cannot all succeed.
  StepExecutor(ApiClient& client, const Plan& plan, bool allows_partial_states);

  // Returns the last epoch. A failure after the first step has the exit code kUnavailable.
  Epoch Run();

 private:
  void CheckQuotas(const Plan& plan) const;
  bool DoAddressChangesFit() const;
  std::span<const PlanUnit> SelectUnits(Effect first, Effect last) const;
  void SendUnits(std::span<const PlanUnit> units, bool is_divisible);
  void RecordStep(std::span<const PlanUnit> units, Epoch epoch);

  ApiClient& client_;
  std::vector<PlanUnit> units_;
  json::object precondition_;
  bool allows_partial_states_;
  size_t step_count_ = 0;
  Epoch epoch_ = 0;
};

}  // namespace epochwall::client
