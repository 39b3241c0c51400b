#include "control/api/history/qos_rollback.h"

#include <fmt/format.h>

#include "control/api/history/changes.h"
#include "control/api/history/rollback.h"
#include "control/api/request/api_error.h"
#include "control/api/resources/qos_bindings.h"
#include "control/api/resources/qos_policies.h"

namespace epochwall::api {
namespace {

void CheckPolicyUsers(const View& view, const proto::ResourceChange& change) {
  const Resource& policy = GetSubject(change);
  if (change.before().qos_policy().shared()) return;
  const uint64_t number = change.has_before() ? FindForeignQosUser(view, policy) : FindQosUser(view, policy.number());
  if (number == 0) return;
  const Resource user = view.GetStore().GetResource(number);
  ThrowRollbackConflict(
      policy, fmt::format("{} then, and is in use by {} {}", change.has_before() ? "was not shared" : "did not exist",
                          GetNames(user.kind_case()).singular, Quote(user.id())));
}

void CheckBinding(const View& view, const Resource& resource) {
  const proto::QosPolicyReference& reference = GetQosReference(resource);
  if (!reference.has_policy()) return;
  // By ID, which keeps another write from deleting it meanwhile.
  const std::optional<Resource> policy = view.GetStore().FindResource(Resource::kQosPolicy, reference.policy().id());
  if (!policy || policy->number() != reference.policy().number() ||
      (!reference.is_imposed() && !policy->qos_policy().shared() &&
       policy->project().number() != resource.project().number())) {
    ThrowRollbackConflict(resource,
                          fmt::format("had QoS policy {}, which is no longer available", reference.policy().id()));
  }
  if (resource.network().is_external() || resource.port().has_router())
    ThrowRollbackConflict(resource, "had a QoS policy, and is now external or a router's interface");
}

}  // namespace

bool RevertQosBinding(Edit& edit, const proto::ResourceChange& change) {
  if (!change.has_before() || !change.has_after() || HaveSameQosPolicy(change.before(), change.after())) return false;
  const proto::QosPolicyReference& former = GetQosReference(change.before());
  if (!edit.GetCaller().IsOperator() && (former.is_imposed() || GetQosReference(change.after()).is_imposed()))
    return false;
  Resource resource = edit.GetStore().GetResource(change.after().number());
  SetQosReference(former, resource);
  edit.Put(resource);
  return true;
}

void CheckQosConsistency(const View& view, const proto::ResourceChange& change) {
  if (GetSubject(change).has_qos_policy()) return CheckPolicyUsers(view, change);
  if (HaveSameQosPolicy(change.before(), change.after())) return;
  if (const std::optional<Resource> resource = view.GetStore().FindResource(GetSubject(change).number()))
    CheckBinding(view, *resource);
}

}  // namespace epochwall::api
