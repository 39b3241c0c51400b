// The responses that the sequencer gives in place of the catalog's.
#pragma once

#include <fmt/format.h>

#include "control/api/request/api_error.h"

namespace epochwall::sequencer {

// The request had no effect, and belongs with ReplicatedLog::GetActiveController(). Clients never see this status.
inline constexpr int kNotActiveStatus = api::kRepeatRequestStatus;
inline constexpr int kUnavailableStatus = 503;
inline constexpr int kOutOfSpaceStatus = 507;

inline HttpResponse MakeNotActiveResponse() { return {.status = kNotActiveStatus}; }

inline HttpResponse MakeOutOfSpaceResponse() {
  return api::MakeErrorResponse(kOutOfSpaceStatus, "InsufficientStorage",
                                "etcd is out of disk space or has reached its quota. Edits resume when space returns.");
}

inline HttpResponse MakeUnavailableResponse(std::string_view problem, bool may_have_effect) {
  return api::MakeErrorResponse(
      kUnavailableStatus, "ServiceUnavailable",
      fmt::format("The request {}: {}.", may_have_effect ? "may or may not take effect" : "was not executed",
                  problem.empty() ? "the active controller was replaced, is unreachable or is overloaded" : problem));
}

}  // namespace epochwall::sequencer
