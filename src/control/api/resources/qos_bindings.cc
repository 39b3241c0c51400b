#include "control/api/resources/qos_bindings.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"
#include "control/api/resources/qos_policies.h"
#include "control/api/resources/rendering.h"

namespace epochwall::api {
namespace {

constexpr std::string_view kField = "qos_policy_id";

proto::QosPolicyReference MakeQosReference(const Resource& policy, bool is_imposed) {
  proto::QosPolicyReference reference;
  *reference.mutable_policy() = MakeReference(policy);
  reference.set_is_imposed(is_imposed);
  return reference;
}

void ChangeQosPolicy(const Edit& edit, const std::string& id, Resource& resource) {
  const bool is_operator = edit.GetCaller().IsOperator();
  if (const proto::QosPolicyReference& current = GetQosReference(resource); !is_operator) {
    if (id == current.policy().id()) return;
    if (current.is_imposed()) {
      throw ApiError(403, "PolicyRemoveAuthorizationError",
                     fmt::format("The operator has set qos_policy_id {}, so only the operator can change it.",
                                 current.policy().id()));
    }
  }
  SetQosReference(id.empty() ? proto::QosPolicyReference()
                             : MakeQosReference(edit.Get(Resource::kQosPolicy, id, kField), is_operator),
                  resource);
}

}  // namespace

const proto::QosPolicyReference& GetQosReference(const Resource& resource) {
  return resource.has_port() ? resource.port().qos() : resource.network().qos();
}

void SetQosReference(const proto::QosPolicyReference& reference, Resource& resource) {
  const auto assign = [&](auto& fields) {
    fields.clear_qos();
    if (reference.has_policy()) *fields.mutable_qos() = reference;
  };
  resource.has_port() ? assign(*resource.mutable_port()) : assign(*resource.mutable_network());
}

bool HaveSameQosPolicy(const Resource& left, const Resource& right) {
  return GetQosReference(left).policy().number() == GetQosReference(right).policy().number() &&
         GetQosReference(left).is_imposed() == GetQosReference(right).is_imposed();
}

void ReadQosPolicyId(const Edit& edit, FieldReader& fields, Resource& resource) {
  std::optional<std::string> id = fields.TakeNullableText(kField);
  if (resource.has_network() && resource.revision_number() == 0) {
    if (id == "") id.reset();  // As in Neutron, that does not decline the default.
    const std::optional<Resource> policy = FindDefaultQosPolicy(edit, resource.project().number());
    if (policy && !resource.network().is_external()) SetQosReference(MakeQosReference(*policy, true), resource);
  }
  // Only a request's first step sets it: a later one would undo another client's write.
  if (id && !edit.HasCommittedStep()) ChangeQosPolicy(edit, *id, resource);
  if (resource.network().is_external() || (id && resource.port().has_router())) RefuseQosPolicy(resource);
}

void RefuseQosPolicy(const Resource& resource) {
  if (!GetQosReference(resource).has_policy()) return;
  throw ApiError(409, resource.has_port() ? "QosRuleNotSupported" : "QosRuleNotSupportedByNetwork",
                 fmt::format("{} cannot have qos_policy_id {}: limits apply only to the ports of VMs.",
                             resource.has_port() ? "A router's interface" : "An external network",
                             GetQosReference(resource).policy().id()));
}

void RenderQosPolicyId(const Resource& resource, FieldWriter& fields) {
  fields.SetTextOrNull(kField, GetQosReference(resource).policy().id());
  fields.Set("qos_policy_imposed", GetQosReference(resource).is_imposed());
  const RowStore* const store = resource.has_port() ? fields.GetStoreFor("qos_network_policy_id") : nullptr;
  if (store == nullptr) return;
  const std::optional<Resource> network = store->FindResource(resource.port().network().number());
  fields.SetTextOrNull("qos_network_policy_id", network ? GetQosReference(*network).policy().id() : "");
}

proto::QosBinding CompileQosBinding(const Resource& resource) {
  proto::QosBinding binding;
  binding.set_policy(GetQosReference(resource).policy().number());
  binding.set_is_imposed(GetQosReference(resource).is_imposed());
  return binding;
}

}  // namespace epochwall::api
