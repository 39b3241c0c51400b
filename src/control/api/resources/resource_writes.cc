#include "control/api/resources/resource_writes.h"

#include <fmt/format.h>

#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/strip.h"
#include "control/api/request/api_error.h"
#include "control/api/request/operation_result.h"
#include "control/api/resources/address_claims.h"
#include "control/api/resources/address_groups.h"
#include "control/api/resources/keystone_projects.h"
#include "control/api/resources/logs.h"
#include "control/api/resources/networks.h"
#include "control/api/resources/port_bindings.h"
#include "control/api/resources/qos_rules.h"
#include "control/api/resources/quotas.h"
#include "control/api/resources/routers.h"
#include "control/api/resources/tags.h"
#include "control/api/store/reserved_ids.h"
#include "control/api/store/resource_ids.h"

namespace epochwall::api {
namespace {

std::string ReadClientId(const View& view, const ResourceType& type, uint64_t project, FieldReader& fields) {
  std::string id = fields.TakeNonEmptyText("id").value_or("");
  if (id.empty()) return {};
  if (!IsUuid(id)) ThrowInvalidInput("id", id, "is not a valid UUID");
  if (view.GetStore().FindResource(type.names.kind, id) ||
      IsIdReserved(view.GetStore(), project, type.names.kind, id)) {
    throw ApiError(409, "IdInUse", fmt::format("id {} is not available for a new {}.", Quote(id), type.names.singular));
  }
  return id;
}

proto::Reference ChooseProject(Edit& edit, const ResourceType& type, FieldReader& fields) {
  std::optional<std::string> project_id = fields.TakeNonEmptyText("project_id");
  if (const auto tenant_id = fields.TakeNonEmptyText("tenant_id")) {
    if (project_id && project_id != tenant_id) ThrowBadRequest("'project_id' and 'tenant_id' do not match");
    project_id = tenant_id;
  }
  if (!project_id && edit.GetCaller().IsOperator() && !type.parent_field.empty()) {
    const std::string_view parent_id = ReadText(type.parent_field, fields.TakeRequired(type.parent_field));
    return edit.Get(type.parent_kind, parent_id, type.parent_field).project();
  }
  if (!project_id && edit.GetCaller().IsOperator() && &type == &kLogType) {
    if (const std::optional<proto::Reference> project = FindLoggedProject(edit, fields)) return *project;
  }
  if (const json::value* shared = fields.Peek("shared"); !project_id && edit.GetCaller().IsOperator() &&
                                                         type.names.kind == Resource::kAddressGroup &&
                                                         shared != nullptr && ReadBoolean("shared", *shared)) {
    project_id = kOperatorProjectId;
  }
  if (project_id) EnsureKeystoneProject(edit, *project_id);
  return edit.SelectProject(project_id);
}

void ReadStandardFields(const ResourceType& type, FieldReader& fields, Resource& resource) {
  if (HasName(type.names.kind)) {
    if (auto name = fields.TakeText("name")) resource.set_name(std::move(*name));
  }
  if (auto description = fields.TakeText("description")) resource.set_description(std::move(*description));
}

void CheckRevision(const RowStore& store, const Call& call, const Resource& resource) {
  const std::string& if_match = call.if_match;
  if (if_match.empty() || if_match == "*") return;
  absl::string_view text = absl::StripSuffix(absl::StripPrefix(if_match, "\""), "\"");
  uint64_t expected = 0;
  if (!absl::ConsumePrefix(&text, "revision_number=") || !absl::SimpleAtoi(text, &expected)) {
    ThrowInvalidInput("If-Match", if_match, "is not revision_number=N");
  }
  if (expected == resource.revision_number()) return;
  if (expected != 0 && expected == resource.deletion_revision()) return;  // Only the deletion has advanced it since.
  if (IsRevisionBeforeTransition(store, call, resource, expected)) return;
  throw ApiError(
      412, "RevisionNumberConstraintFailed",
      fmt::format("If-Match requires revision_number {}, but it is {}.", expected, resource.revision_number()));
}

Resource GetForWrite(Edit& edit, const ResourceType& type, const Call& call) {
  edit.CountResources(1);
  Resource resource = edit.Get(type.names.kind, call.segments[2]);
  if (resource.address_group().shared()) edit.RequireOperator("change a shared address group");
  if (resource.network().is_external()) edit.RequireOperator("change an external network");
  if (resource.subnet().is_external()) edit.RequireOperator("change a subnet of an external network");
  if (resource.has_subnet_pool()) edit.RequireOperator("change a subnet pool");
  if (resource.has_qos_policy()) edit.RequireOperator("change a QoS policy");
  if (call.method != "DELETE" || call.segments.size() != 3) RefuseIfPartlyDeleted(resource);
  CheckRevision(edit.GetStore(), call, resource);
  return resource;
}

proto::OperationResult UpdateResource(Edit& edit, const ResourceType& type, const Call& call) {
  Resource resource = GetForWrite(edit, type, call);
  FieldReader fields(type.names.singular, call.GetBodyField(type.names.singular));
  if (type.update != nullptr) {
    // Only a request's first step sets them: a later one would undo another client's write.
    Resource discarded;
    ReadStandardFields(type, fields, edit.HasCommittedStep() ? discarded : resource);
    type.update(edit, fields, resource);
  }
  fields.Finish();
  edit.Put(resource);
  return MakeResult(200, std::move(resource));
}

proto::OperationResult DeleteResource(Edit& edit, const ResourceType& type, const Call& call) {
  DeleteWithDependents(edit, type, GetForWrite(edit, type, call));
  return MakeResult(204);
}

proto::OperationResult WriteAddresses(Edit& edit, const Call& call, bool are_added) {
  if (call.method != "PUT") call.ThrowUnsupportedMethod();
  Resource group = GetForWrite(edit, kAddressGroupType, call);
  ChangeAddresses(edit, call.GetBodyField("addresses"), are_added, group);
  edit.Put(group);
  return MakeResult(200, std::move(group));
}

proto::OperationResult WriteClaims(Edit& edit, const ResourceType& type, const Call& call) {
  if (call.method != "PUT") call.ThrowUnsupportedMethod();
  Resource port = GetForWrite(edit, type, call);
  ClaimAddresses(edit, call, port);
  edit.Put(port);
  return MakeResult(200, std::move(port));
}

}  // namespace

Resource CreateResource(Edit& edit, const ResourceType& type, FieldReader& fields) {
  if (type.names.kind == Resource::kSubnetPool) edit.RequireOperator("create a subnet pool");
  const bool names_project = fields.Peek("project_id") != nullptr || fields.Peek("tenant_id") != nullptr;
  const proto::Reference project = type.names.kind == Resource::kSubnetPool && !names_project
                                       ? edit.SelectProject(std::string(kOperatorProjectId))
                                       : ChooseProject(edit, type, fields);
  RefuseIfPartlyDeleted(*edit.GetStore().GetProject(project.number()));
  CheckQuota(edit, project.number(), type.names.singular,
             edit.GetIndex().CountResources(project.number(), type.names.kind) + 1);
  Resource resource = edit.MakeResource(project, ReadClientId(edit, type, project.number(), fields));
  ReadStandardFields(type, fields, resource);
  if (const json::value* tags = fields.TakeUnlessNull("tags")) SetTags(*tags, resource);
  type.create(edit, fields, resource);
  edit.Put(resource);
  return resource;
}

proto::OperationResult CreateEach(Edit& edit, const ResourceType& type, const Call& call,
                                  absl::FunctionRef<Resource(FieldReader&)> create) {
  proto::OperationResult result = MakeResult(201);
  const auto create_one = [&](const json::value& item) {
    FieldReader fields(type.names.singular, item);
    *result.add_resources() = create(fields);
    fields.Finish();
  };
  result.set_is_list(FieldReader("the request body", *call.body).Peek(type.names.plural) != nullptr);
  if (!result.is_list()) {
    edit.CountResources(1);
    create_one(call.GetBodyField(type.names.singular));
    return result;
  }
  const json::array& items = ReadArray(type.names.plural, call.GetBodyField(type.names.plural), SIZE_MAX);
  if (items.empty()) ThrowInvalidValue(type.names.plural, items, "is empty");
  edit.CountResources(items.size());
  for (size_t index = 0; index < items.size(); ++index) {
    try {
      // Neutron also accepts items that are wrapped like a single create.
      const json::object* wrapper = items[index].if_object();
      const json::value* wrapped =
          wrapper && wrapper->size() == 1 ? wrapper->if_contains(type.names.singular) : nullptr;
      create_one(wrapped ? *wrapped : items[index]);
    } catch (const ApiError& error) {
      throw ApiError(error.status, error.type, fmt::format("{}[{}]: {}", type.names.plural, index, error.what()));
    }
  }
  return result;
}

proto::OperationResult WriteResources(Edit& edit, const ResourceType& type, const Call& call) {
  const std::vector<std::string>& segments = call.segments;
  if (segments.size() == 2 && call.method == "POST") {
    return CreateEach(edit, type, call, [&](FieldReader& fields) { return CreateResource(edit, type, fields); });
  }
  if (segments.size() == 3 && call.method == "PUT") return UpdateResource(edit, type, call);
  if (segments.size() == 3 && call.method == "DELETE") return DeleteResource(edit, type, call);
  if (segments.size() <= 3) call.ThrowUnsupportedMethod();
  if (IsBindingPath(call)) return WriteBindings(edit, call, GetForWrite(edit, type, call));
  if (IsQosRulePath(call)) return WriteQosRules(edit, call, GetForWrite(edit, type, call));
  if (segments[3] == "tags" && segments.size() <= 5) return WriteTags(edit, call, GetForWrite(edit, type, call));
  if (type.names.kind == Resource::kPort && call.HasPath({"v2.0", "*", "*", "claim_addresses"})) {
    return WriteClaims(edit, type, call);
  }
  if (&type == &kRouterType && segments.size() == 4)
    return ExecuteRouterAction(edit, call, GetForWrite(edit, type, call));
  if (&type == &kAddressGroupType && segments.size() == 4) {
    if (segments[3] == "add_addresses") return WriteAddresses(edit, call, true);
    if (segments[3] == "remove_addresses") return WriteAddresses(edit, call, false);
  }
  call.ThrowUnknownPath();
}

}  // namespace epochwall::api
