#include "control/api/resources/logs.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"
#include "control/api/resources/rendering.h"
#include "control/api/store/cluster_version_row.h"

namespace epochwall::api {
namespace {

constexpr std::string_view kResourceType = "security_group";

void UpdateLog(Edit&, FieldReader& fields, Resource& resource) {
  if (const auto is_enabled = fields.TakeBoolean("enabled")) resource.mutable_log()->set_is_disabled(!*is_enabled);
}

void ReadTarget(const View& view, const std::string& port_id, Resource& resource) {
  proto::LogResource& log = *resource.mutable_log();
  const Resource port = view.GetReferenced(resource.project().number(), Resource::kPort, port_id, "target_id");
  if (port.port().has_router()) ThrowInvalidInput("target_id", port_id, "is a router's interface");
  if (log.has_security_group() && std::ranges::count(port.port().security_groups(), log.security_group().number(),
                                                     &proto::Reference::number) == 0) {
    throw ApiError(400, "InvalidResourceConstraint",
                   fmt::format("Port {} (target_id) is not in security group {} (resource_id).", port.id(),
                               log.security_group().id()));
  }
  *log.mutable_port() = MakeReference(port);
}

void CreateLog(Edit& edit, FieldReader& fields, Resource& resource) {
  RequireFinishedUpgrade(edit, "Flow logs");
  if (const std::string_view type = ReadText("resource_type", fields.TakeRequired("resource_type"));
      type != kResourceType) {
    throw ApiError(400, "InvalidLogResourceType",
                   fmt::format("resource_type is {}; expected '{}'.", Quote(type), kResourceType));
  }
  proto::LogResource& log = *resource.mutable_log();
  const std::string event_name = fields.TakeText("event").value_or("ALL");
  proto::LogResource::Event event{};
  if (!proto::LogResource::Event_Parse(event_name, &event))
    ThrowInvalidInput("event", event_name, "is not ACCEPT, DROP or ALL");
  log.set_event(event);
  if (const auto group_id = fields.TakeNonEmptyText("resource_id")) {
    *log.mutable_security_group() = MakeReference(
        edit.GetReferenced(resource.project().number(), Resource::kSecurityGroup, *group_id, "resource_id"));
  }
  if (const auto port_id = fields.TakeNonEmptyText("target_id")) ReadTarget(edit, *port_id, resource);
  UpdateLog(edit, fields, resource);
}

void RenderLog(const Resource& resource, FieldWriter& fields) {
  const proto::LogResource& log = resource.log();
  fields.Set("resource_type", kResourceType);
  fields.SetTextOrNull("resource_id", log.security_group().id());
  fields.SetTextOrNull("target_id", log.port().id());
  fields.Set("event", proto::LogResource::Event_Name(log.event()));
  fields.Set("enabled", !log.is_disabled());
}

}  // namespace

std::string ReadLoggableResources(const Call& call) {
  if (call.segments.size() != 2) call.ThrowUnknownPath();
  call.RefuseParametersExcept({"fields"});
  json::array types;
  types.push_back(json::object{{"type", kResourceType}});
  return serialize(json::object{{"loggable_resources", std::move(types)}});
}

std::optional<proto::Reference> FindLoggedProject(const View& view, const FieldReader& fields) {
  for (const auto& [field, kind] :
       {std::pair("target_id", Resource::kPort), std::pair("resource_id", Resource::kSecurityGroup)}) {
    const json::value* const id = fields.Peek(field);
    if (id != nullptr && id->is_string() && !id->get_string().empty())
      return view.Get(kind, ReadText(field, *id), field).project();
  }
  return std::nullopt;
}

bool DeleteLogs(Edit& edit, const Resource& resource) {
  const IndexReader index = edit.GetIndex();
  for (const uint64_t number : resource.has_project_settings()
                                   ? index.List(Index::kProject, Resource::kLog, resource.number())
                                   : index.List(Index::kReference, resource.number(), Resource::kLog)) {
    // A port is never deleted in steps.
    if (!resource.has_port() && !edit.ReserveDeletion(edit.GetStore().GetResource(number).ByteSizeLong())) return false;
    edit.Delete(number);
  }
  return true;
}

bool CanRestoreLog(const View& view, const Resource& log) {
  if (!log.log().has_port()) return true;
  const std::optional<Resource> port = view.GetStore().FindResource(log.log().port().number());
  return port && port->id() == log.log().port().id() && !port->port().has_router();
}

proto::FlowLog CompileLog(const Resource& resource) {
  proto::FlowLog compiled;
  const proto::LogResource& log = resource.log();
  if (!resource.has_log() || log.is_disabled()) return compiled;
  compiled.set_number(resource.number());
  compiled.set_project_id(resource.project().id());
  compiled.set_port(log.port().number());
  compiled.set_security_group(log.security_group().number());
  compiled.set_logs_accepts(log.event() != proto::LogResource::DROP);
  compiled.set_logs_drops(log.event() != proto::LogResource::ACCEPT);
  return compiled;
}

constinit const ResourceType kLogType = {
    .names = GetNames(Resource::kLog),
    .create = CreateLog,
    .update = UpdateLog,
    .render = RenderLog,
};

}  // namespace epochwall::api
