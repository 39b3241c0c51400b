// Tunnel paths and VMs' devices that lose packets, as JSON.
#pragma once

#include "control/inspection/inspection.h"

namespace epochwall::inspection {

// `host_id` is the sending host.
json::object RenderFailingPath(std::string_view host_id, const proto::FailingPath& path);

// Calls add_problem(host_id, kind, message) for each one in the answers to a StatusQuery.
void ListPathProblems(const Inspection& inspection, const Answers& answers,
                      absl::FunctionRef<void(std::string_view, std::string_view, std::string_view)> add_problem);

}  // namespace epochwall::inspection
