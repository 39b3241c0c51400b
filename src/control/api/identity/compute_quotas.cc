#include "control/api/identity/compute_quotas.h"

#include "control/api/identity/entities.h"
#include "control/api/request/operation_result.h"

namespace epochwall::api {

std::string ReadComputeQuotas(const View& view, const Call& call) {
  if (!call.HasPath({"compute", "v2.1", "os-quota-sets", "*"}) &&
      !call.HasPath({"compute", "v2.1", "os-quota-sets", "*", "defaults"}) &&
      !call.HasPath({"compute", "v2.1", "os-quota-sets", "*", "detail"})) {
    call.ThrowUnknownPath();
  }
  return RenderEntity("quota_set", {{"id", view.Get(Resource::kProjectSettings, call.segments[3]).id()}});
}

proto::OperationResult ResetComputeQuotas(const View& view, const Call& call) {
  if (!call.HasPath({"compute", "v2.1", "os-quota-sets", "*"})) call.ThrowUnknownPath();
  if (call.method != "DELETE") call.ThrowUnsupportedMethod();
  view.RequireOperator("change quotas");
  view.Get(Resource::kProjectSettings, call.segments[3]);
  return MakeResult(202);
}

}  // namespace epochwall::api
