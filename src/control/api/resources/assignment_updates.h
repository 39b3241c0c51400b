// Recomputes the assignments of floating IPs, subnets and ports from a project's routers.
//
// A router's write does that for what it affects. If that is too many ports for one epoch, or a restore's quarantine
// ends, the project gets a pending row (quarantine.h), and the active controller goes through its resources in steps.
// Nothing that stops traffic waits for a step.
#pragma once

#include "control/api/parsed_request.h"
#include "control/api/resources/resource_type.h"

namespace epochwall::api {

// Call this before storing a changed `router`, which it may change further. It throws a 409 if a floating IP would lose
// its router.
void UpdateAssignmentsOfRouter(Edit& edit, const Resource& old_router, Resource& router);
// Before `router` is deleted. That may take several steps.
void ReleaseAssignmentsOfRouter(Edit& edit, Resource router);
// For an external network that gets an IPv4 subnet.
void ScheduleRoutersWithoutAddress(Edit& edit, uint64_t network);
// For a subnet that gets another gateway_ip.
void ScheduleIfRouterHasGatewayIp(Edit& edit, const Resource& subnet);

// The controller's own request for the next step of a pending project. No client can make it.
std::shared_ptr<ParsedRequest> MakeAssignmentStepRequest(uint64_t project);
bool IsAssignmentStep(const Edit& edit, const Call& call);
proto::OperationResult ExecuteAssignmentStep(Edit& edit, const Call& call);

}  // namespace epochwall::api
