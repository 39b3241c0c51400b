// /compute/v2.1: a Compute service that has no resources, and therefore an empty set of quotas. Debian 12's
// `openstack quota show` and `quota set` fail unless the service catalog lists one.
#pragma once

#include "control/api/request/call.h"
#include "control/api/store/view.h"

namespace epochwall::api {

std::string ReadComputeQuotas(const View& view, const Call& call);
// Ansible resets these before the network quotas.
proto::OperationResult ResetComputeQuotas(const View& view, const Call& call);

}  // namespace epochwall::api
