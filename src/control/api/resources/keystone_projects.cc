#include "control/api/resources/keystone_projects.h"

#include <fmt/format.h>

#include "absl/strings/ascii.h"
#include "control/api/parsed_request.h"
#include "control/api/request/api_error.h"
#include "control/api/request/operation_result.h"
#include "control/api/resources/projects.h"
#include "control/api/resources/security_groups.h"
#include "control/api/store/resource_ids.h"

namespace epochwall::api {
namespace {

constexpr char kCallerHeader[] = ":keystone-caller";
constexpr size_t kMaxProjectIdLength = 64;  // As in Keystone.

// Without a default security group, so that an import can create that with its own ID.
Resource AddProject(Edit& edit, const std::string& id, const std::string& name) {
  if (id.empty() || id.size() > kMaxProjectIdLength ||
      !std::ranges::all_of(id, [](char character) { return absl::ascii_isalnum(character) || character == '-'; })) {
    ThrowInvalidInput("project_id", id, fmt::format("is not 1 to {} letters, digits or '-'", kMaxProjectIdLength));
  }
  Resource project = edit.MakeResource({}, id);
  project.set_name(name);
  *project.mutable_project() = MakeReference(project);
  project.mutable_project_settings();
  edit.Put(project);
  return project;
}

bool HasLaterName(const Resource& project, std::string_view name_version) {
  return project.project_settings().name_version() > name_version;
}

}  // namespace

void SetKeystoneCaller(HttpRequest& request, const proto::KeystoneCaller& caller) {
  request.headers[kCallerHeader] = caller.SerializeAsString();
}

std::optional<proto::KeystoneCaller> FindKeystoneCaller(const HttpRequest& request) {
  const auto header = request.headers.find(kCallerHeader);
  if (header == request.headers.end()) return std::nullopt;
  proto::KeystoneCaller caller;
  return caller.ParseFromString(header->second) ? std::optional(std::move(caller)) : std::nullopt;
}

bool IsKeystoneOperator(const HttpRequest& request) {
  const std::optional<proto::KeystoneCaller> caller = FindKeystoneCaller(request);
  return caller && caller->is_operator();
}

std::optional<Caller> ResolveKeystoneCaller(const RowStore& store, const proto::KeystoneCaller& caller, int64_t now) {
  const std::optional<Resource> project = caller.is_operator() && caller.project_id().empty()
                                              ? MakeOperatorProject()
                                              : store.FindResource(Resource::kProjectSettings, caller.project_id());
  if (!project || (!caller.is_operator() && TenantId{project->number()} == kOperatorTenant)) return std::nullopt;
  return Caller{.tenant = caller.is_operator() ? kOperatorTenant : TenantId{project->number()},
                .project_id = project->id(),
                .token_id = "user:" + caller.user_id(),
                .authenticated_at = now,
                .keystone_project = TenantId{project->number()}};
}

std::optional<HttpRequest> MakeProjectRegistration(const RowStore& store, const proto::KeystoneCaller& caller) {
  if (caller.project_id().empty()) return std::nullopt;
  const std::optional<Resource> project = store.FindResource(Resource::kProjectSettings, caller.project_id());
  if (project && (project->name() == caller.project_name() || HasLaterName(*project, caller.name_version())))
    return std::nullopt;
  // The name may be that of a built-in project, or of one that Keystone has deleted.
  const Caller operator_caller{kOperatorTenant};
  const bool is_name_free =
      View(store, operator_caller).ListByName(Resource::kProjectSettings, caller.project_name()).empty();
  if (project && !is_name_free) return std::nullopt;
  json::object body;
  body["project"].emplace_object()["name"] = is_name_free ? caller.project_name() : caller.project_id();
  return HttpRequest{.method = "PUT",
                     .target = "/v1/projects/" + EncodeUrlComponent(caller.project_id()),
                     .headers = {{kNameVersionHeader, is_name_free ? caller.name_version() : ""}},
                     .body = json::serialize(body)};
}

proto::OperationResult RegisterProject(Edit& edit, const Call& call) {
  edit.RequireOperator("create or rename projects");
  const std::string& id = call.segments[2];
  FieldReader fields("project", call.GetBodyField("project"));
  const std::string name = ReadProjectName(edit, fields, id);
  fields.Finish();
  const bool is_new = !edit.Find(Resource::kProjectSettings, id);
  Resource project = is_new ? AddProject(edit, id, name) : GetWritableProject(edit, id);
  RefuseIfPartlyDeleted(project);
  if (call.name_version.empty()) {
    project.set_name(name);
  } else if (!HasLaterName(project, call.name_version)) {  // A later token's request may have overtaken this one.
    project.set_name(name);
    project.mutable_project_settings()->set_name_version(call.name_version);
  }
  edit.Put(project);
  EnsureDefaultSecurityGroup(edit, project.project());
  return MakeResult(is_new ? 201 : 200, std::move(project));
}

bool MayBeKeystoneProject(const View& view, const std::string& project_id) {
  return view.GetStore().UsesKeystone() && view.GetCaller().IsOperator() && IsProjectId(project_id) &&
         !view.Find(Resource::kProjectSettings, project_id);
}

void EnsureKeystoneProject(Edit& edit, const std::string& project_id) {
  if (MayBeKeystoneProject(edit, project_id)) AddProject(edit, project_id, project_id);
}

}  // namespace epochwall::api
