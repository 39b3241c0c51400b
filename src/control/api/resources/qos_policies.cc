#include "control/api/resources/qos_policies.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"
#include "control/api/resources/qos_rules.h"
#include "control/api/resources/rendering.h"
#include "control/api/store/cluster_version_row.h"

namespace epochwall::api {
namespace {

// Every switch holds all of them, at up to 60 bytes each in its cluster scope.
constexpr size_t kMaxPolicyCount = 20'000;

void UpdateQosPolicy(Edit& edit, FieldReader& fields, Resource& resource) {
  proto::QosPolicyResource& policy = *resource.mutable_qos_policy();
  if (const std::optional<bool> is_shared = fields.TakeBoolean("shared")) {
    if (!*is_shared) RefuseIfUsed(edit, resource, FindForeignQosUser(edit, resource));
    policy.set_shared(*is_shared);
  }
  const std::optional<bool> is_default = fields.TakeBoolean("is_default");
  if (!is_default || *is_default == policy.is_default()) return;
  if (const auto other = FindDefaultQosPolicy(edit, resource.project().number()); other && *is_default) {
    throw ApiError(
        409, "QoSPolicyDefaultAlreadyExists",
        fmt::format("Project {} already has the default QoS policy {}.", Quote(resource.project().id()), other->id()));
  }
  policy.set_is_default(*is_default);
}

void CreateQosPolicy(Edit& edit, FieldReader& fields, Resource& resource) {
  edit.RequireOperator("create a QoS policy");
  RequireFinishedUpgrade(edit, "A QoS policy");
  edit.GetStore().Lock(kClusterLock);  // Excludes another write that adds a policy.
  if (edit.List(Resource::kQosPolicy).size() >= kMaxPolicyCount)
    throw ApiError(409, "OverQuota", fmt::format("There are at most {} QoS policies.", kMaxPolicyCount));
  UpdateQosPolicy(edit, fields, resource);
}

void PrepareQosPolicyDelete(Edit& edit, const Resource& policy) {
  RefuseIfUsed(edit, policy, FindQosUser(edit, policy.number()));
}

void RenderQosPolicy(const Resource& resource, FieldWriter& fields) {
  fields.Set("shared", resource.qos_policy().shared());
  fields.Set("is_default", resource.qos_policy().is_default());
  fields.Set("rules", RenderQosRules(resource));
}

}  // namespace

std::optional<Resource> FindDefaultQosPolicy(const View& view, uint64_t project) {
  const uint64_t number = view.GetIndex().FindFirst(Index::kReference, project, Resource::kQosPolicy);
  return number == 0 ? std::nullopt : std::optional(view.GetStore().GetResource(number));
}

uint64_t FindForeignQosUser(const View& view, const Resource& policy) {
  for (const uint64_t number : view.GetIndex().List(Index::kRemote, policy.number(), 0)) {
    if (view.GetStore().GetResource(number).project().number() != policy.project().number()) return number;
  }
  return 0;
}

uint64_t FindQosUser(const View& view, uint64_t number) {
  const uint64_t network = view.GetIndex().FindFirst(Index::kReference, number, Resource::kNetwork);
  return network != 0 ? network : view.GetIndex().FindFirst(Index::kReference, number, Resource::kPort);
}

constinit const ResourceType kQosPolicyType = {
    .names = GetNames(Resource::kQosPolicy),
    .create = CreateQosPolicy,
    .update = UpdateQosPolicy,
    .prepare_delete = PrepareQosPolicyDelete,
    .render = RenderQosPolicy,
};

}  // namespace epochwall::api
