// The `qos_policy_id` of ports and networks.
//
// A project may choose among the policies that it sees. One that the operator has set, directly or as the project's
// default, is *imposed*: only the operator can replace it, and a project's own choice for a port can only tighten it.
#pragma once

#include "control/api/resources/resource_type.h"

namespace epochwall::api {

// `resource` is a port or a network in all of these.
const proto::QosPolicyReference& GetQosReference(const Resource& resource);
void SetQosReference(const proto::QosPolicyReference& reference, Resource& resource);
bool HaveSameQosPolicy(const Resource& left, const Resource& right);

// Call it after the fields that make a network external. A new network gets its project's default policy.
void ReadQosPolicyId(const Edit& edit, FieldReader& fields, Resource& resource);
// For a resource that carries no VM's traffic, so that no limit could apply.
void RefuseQosPolicy(const Resource& resource);
void RenderQosPolicyId(const Resource& resource, FieldWriter& fields);

proto::QosBinding CompileQosBinding(const Resource& resource);

}  // namespace epochwall::api
