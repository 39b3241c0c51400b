#include "control/api/identity/identity.h"

#include "control/api/identity/application_credentials.h"
#include "control/api/identity/auth_tokens.h"
#include "control/api/identity/entities.h"
#include "control/api/request/api_error.h"
#include "control/api/request/operation_result.h"

namespace epochwall::api {
namespace {

using Renderer = json::object (*)(const Call&, const Resource&);

std::string RenderVersion(std::string_view id, std::string_view media_type, const std::string& url) {
  return RenderEntity("version", {{"id", id},
                                  {"status", "stable"},
                                  {"updated", "2020-04-07T00:00:00Z"},
                                  {"media-types", MakeList({{"base", "application/json"}, {"type", media_type}})},
                                  {"links", MakeList({{"rel", "self"}, {"href", url}})}});
}

std::string ListProjects(const View& view, const Call& call, std::string_view collection, Renderer render) {
  const std::optional<std::string> name = call.FindParameter("name");
  json::array entities;
  for (const uint64_t number :
       name ? view.ListByName(Resource::kProjectSettings, *name) : view.List(Resource::kProjectSettings)) {
    entities.push_back(render(call, view.GetStore().GetResource(number)));
  }
  return RenderCollection(call, collection, std::move(entities));
}

std::string ReadEntities(const View& view, const Call& call) {
  const auto get_project = [&](std::string_view id) { return view.Get(Resource::kProjectSettings, id); };
  if (call.HasPath({"v3", "projects"})) return ListProjects(view, call, "projects", RenderIdentityProject);
  if (call.HasPath({"v3", "users"})) return ListProjects(view, call, "users", RenderUser);
  if (call.HasPath({"v3", "projects", "*"})) {
    return RenderEntity("project", RenderIdentityProject(call, get_project(call.segments[2])));
  }
  if (call.HasPath({"v3", "users", "*"})) return RenderEntity("user", RenderUser(call, get_project(call.segments[2])));
  if (call.HasPath({"v3", "auth", "projects"}) || call.HasPath({"v3", "users", "*", "projects"})) {
    const Resource project = get_project(call.segments[1] == "auth" ? view.GetCaller().project_id : call.segments[2]);
    return RenderCollection(call, "projects", MakeList(RenderIdentityProject(call, project)));
  }
  if (call.HasPath({"v3", "auth", "catalog"})) return RenderCollection(call, "catalog", RenderServiceCatalog(call));
  if (call.HasPath({"v3", "domains"})) return RenderCollection(call, "domains", MakeList(RenderDomain(call)));
  if (call.HasPath({"v3", "domains", kDomainId})) return RenderEntity("domain", RenderDomain(call));
  call.ThrowUnknownPath();
}

// The response has no field for a secret, so the project starts without a token.
proto::OperationResult CreateProject(Edit& edit, const Call& call) {
  edit.RequireOperator("create projects");
  FieldReader fields("project", call.GetBodyField("project"));
  Resource project = MakeProject(edit, fields);
  for (const auto& [name, value] : GetConstantProjectFields()) fields.TakeConstant(name, value);
  fields.Finish();
  StoreNewProject(edit, project);
  return MakeResult(201, json::object{{"project", RenderIdentityProject(call, project)}});
}

}  // namespace

std::optional<std::string> FindServiceVersion(const Call& call) {
  if (call.HasPath({"v3"}))
    return RenderVersion("v3.14", "application/vnd.openstack.identity-v3+json", call.base_url + "/v3/");
  if (call.HasPath({"compute", "v2.1"}))
    return RenderVersion("v2.1", "application/vnd.openstack.compute+json;version=2.1",
                         call.base_url + "/compute/v2.1/");
  return std::nullopt;
}

HttpResponse ReadIdentity(const View& view, const TokenAuthority& authority, const Call& call) {
  if (call.HasPath({"v3", "auth", "tokens"})) {
    return call.method == "POST" ? IssueAuthToken(view, call) : ValidateAuthToken(view, authority, call);
  }
  return MakeJsonResponse(200, IsCredentialCall(call) ? ReadCredentials(view, call) : ReadEntities(view, call));
}

proto::OperationResult WriteIdentity(Edit& edit, const TokenAuthority& authority, const Call& call) {
  call.RefuseParametersExcept({});
  if (!call.if_match.empty()) ThrowInvalidInput("If-Match", call.if_match, "is supported only under /v2.0");
  if (IsCredentialCall(call)) return WriteCredentials(edit, authority, call);
  if (call.method == "POST" && call.HasPath({"v3", "projects"})) return CreateProject(edit, call);
  if (call.method != "DELETE" || !call.HasPath({"v3", "projects", "*"})) call.ThrowUnsupportedMethod();
  DeleteProject(edit, GetWritableProject(edit, call.segments[2]));
  return MakeResult(204);
}

void ConvertIdentityError(const HttpRequest& request, HttpResponse& response) {
  if (response.status < 400 || !request.target.starts_with("/v3/")) return;
  json::error_code error;
  const json::value body = json::parse(response.body, error);
  const json::value* fields = body.find_pointer("/NeutronError", error);
  if (fields == nullptr) return;
  response.body = RenderEntity(
      "error", {{"code", response.status}, {"title", fields->at("type")}, {"message", fields->at("message")}});
}

}  // namespace epochwall::api
