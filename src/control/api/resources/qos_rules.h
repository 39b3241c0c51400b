// /v2.0/qos/policies/ID/TYPE_rules and /v2.0/qos/rule-types. A rule is a part of its policy's row.
#pragma once

#include "control/api/request/call.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

bool IsQosRulePath(const Call& call);
std::string ReadQosRules(const View& view, const Call& call);
proto::OperationResult WriteQosRules(Edit& edit, const Call& call, Resource policy);
std::string ReadQosRuleTypes(const Call& call);

// The `rules` of a policy.
json::array RenderQosRules(const Resource& policy);
proto::QosPolicy CompileQosPolicy(const Resource& policy);

}  // namespace epochwall::api
