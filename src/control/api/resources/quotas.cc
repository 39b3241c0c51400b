#include "control/api/resources/quotas.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <limits>

#include "control/api/request/api_error.h"
#include "control/api/request/operation_result.h"
#include "control/api/resources/keystone_projects.h"
#include "control/api/store/resource_names.h"

namespace epochwall::api {
namespace {

struct QuotaDefinition {
  std::string_view name;
  int64_t default_limit;
};

constexpr std::array<QuotaDefinition, 18> kQuotas = {{
    {"network", 1'000},
    {"subnet", 4'000},
    {"router", 100},
    {"port", 50'000},
    {"security_group", 20'000},
    {"security_group_rule", 200'000},
    {"address_group", 5'000},
    {kRulesPerGroupQuota, 10'000},
    {kAddressesQuota, 1'000'000},
    {kAddressesPerGroupQuota, 200'000},
    {kConnectionsQuota, 1'000'000},  // The switch's own default.
    {kEditRateQuota, 5'000},
    {"floatingip", 50},
    {kPublicAddressQuota, 50},
    {"subnetpool", 16},  // Only the operator creates them.
    {"policy", 1'000},   // QoS policies. Likewise.
    {"log", 1'000},
    {"rbac_policy", 0},  // Terraform always sets it. No such resource can be created, so every limit holds.
}};

const proto::ProjectResource::Quota* FindOverride(const Resource& project, std::string_view name) {
  for (const auto& quota : project.project_settings().quotas()) {
    if (quota.name() == name) return &quota;
  }
  return nullptr;
}

json::object RenderLimits(const Resource& project) {
  json::object limits;
  for (const auto& quota : kQuotas) limits[quota.name] = GetQuota(project, quota.name);
  return limits;
}

// Lists the quotas that count something across the project.
json::object RenderUsage(const View& view, const Resource& project) {
  json::object usage;
  const auto add = [&](std::string_view name, int64_t used) {
    usage[name] = {{"limit", GetQuota(project, name)}, {"used", used}, {"reserved", 0}};
  };
  for (const ResourceNames& names : kNeutronNames) {
    add(names.singular, view.GetIndex().CountResources(project.number(), names.kind));
  }
  add(kPublicAddressQuota, view.GetIndex().CountPublicAddresses(project.number()));
  add(kAddressesQuota, view.GetIndex().CountMembers(project.number()));
  return usage;
}

json::array RenderProjectsWithOverrides(const View& view) {
  json::array quotas;
  for (const uint64_t number : view.List(Resource::kProjectSettings)) {
    const Resource project = view.GetStore().GetResource(number);
    if (project.project_settings().quotas().empty()) continue;
    json::object limits = RenderLimits(project);
    limits["project_id"] = limits["tenant_id"] = project.id();
    quotas.push_back(std::move(limits));
  }
  return quotas;
}

void SetOverrides(FieldReader& fields, Resource& project) {
  google::protobuf::RepeatedPtrField<proto::ProjectResource::Quota> overrides;
  for (const auto& definition : kQuotas) {
    const auto limit = fields.TakeInteger(definition.name, kUnlimited, std::numeric_limits<int32_t>::max());
    if (limit == 0 && definition.name == kConnectionsQuota) ThrowInvalidInput(definition.name, "0", "is below 1");
    if (!limit && FindOverride(project, definition.name) == nullptr) continue;
    auto& quota = *overrides.Add();
    quota.set_name(std::string(definition.name));
    quota.set_limit(limit.value_or(GetQuota(project, definition.name)));
  }
  fields.TakeConstant("force", true);  // A limit may always be set below the current usage.
  fields.Finish();
  project.mutable_project_settings()->mutable_quotas()->Swap(&overrides);
}

}  // namespace

int64_t GetQuota(const Resource& project, std::string_view name) {
  if (const auto* quota = FindOverride(project, name)) return quota->limit();
  return std::ranges::find(kQuotas, name, &QuotaDefinition::name)->default_limit;
}

void CheckQuota(const View& view, uint64_t project, std::string_view name, int64_t usage) {
  const int64_t limit = GetQuota(*view.GetStore().GetProject(project), name);
  if (limit == kUnlimited || usage <= limit) return;
  throw ApiError(409, "OverQuota",
                 fmt::format("Quota exceeded for resources: ['{}']. {} requested, limit {}.", name, usage, limit));
}

proto::SwitchQuota CompileSwitchQuota(const Resource& project) {
  proto::SwitchQuota quota;
  if (const auto* connections = FindOverride(project, kConnectionsQuota)) {
    const int64_t limit = connections->limit();
    quota.set_connections_per_host(limit == kUnlimited ? std::numeric_limits<uint32_t>::max() : limit);
  }
  return quota;
}

std::string ReadQuotas(const View& view, const Call& call) {
  call.RefuseParametersExcept({});
  if (call.segments.size() == 2) {
    view.RequireOperator("list quotas");
    return serialize(json::object{{"quotas", RenderProjectsWithOverrides(view)}});
  }
  if (call.HasPath({"v2.0", "quotas", "tenant"})) {
    return serialize(json::object{{"tenant", json::object{{"tenant_id", view.GetCaller().project_id}}}});
  }
  const Resource project = MayBeKeystoneProject(view, call.segments[2])
                               ? Resource()
                               : view.Get(Resource::kProjectSettings, call.segments[2]);
  json::object quota;
  if (call.segments.size() == 3) {
    quota = RenderLimits(project);
  } else if (call.HasPath({"v2.0", "quotas", "*", "default"})) {
    quota = RenderLimits(Resource());
  } else if (call.HasPath({"v2.0", "quotas", "*", "details"}) ||
             call.HasPath({"v2.0", "quotas", "*", "details.json"})) {
    quota = RenderUsage(view, project);
  } else {
    call.ThrowUnknownPath();
  }
  return serialize(json::object{{"quota", std::move(quota)}});
}

proto::OperationResult WriteQuotas(Edit& edit, const Call& call) {
  if (call.segments.size() != 3 || call.method == "POST") call.ThrowUnsupportedMethod();
  edit.RequireOperator("change quotas");
  EnsureKeystoneProject(edit, call.segments[2]);
  Resource project = edit.Get(Resource::kProjectSettings, call.segments[2]);
  if (call.method == "DELETE") {
    project.mutable_project_settings()->clear_quotas();
    edit.Put(project);
    return MakeResult(204);
  }
  FieldReader fields("quota", call.GetBodyField("quota"));
  SetOverrides(fields, project);
  edit.Put(project);
  return MakeResult(200, json::object{{"quota", RenderLimits(project)}});
}

}  // namespace epochwall::api
