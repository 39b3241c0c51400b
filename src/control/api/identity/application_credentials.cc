#include "control/api/identity/application_credentials.h"

#include <fmt/format.h>

#include "control/api/identity/entities.h"
#include "control/api/request/api_error.h"
#include "control/api/request/operation_result.h"

namespace epochwall::api {
namespace {

json::object RenderCredential(const Call& call, const Resource& project, const Token& token) {
  return {{"id", token.id()},
          {"name", GetCredentialName(token)},
          {"description", token.description()},
          {"project_id", project.id()},
          {"user_id", project.id()},
          {"roles", MakeList(RenderRole(project))},
          {"unrestricted", !token.is_restricted()},
          {"expires_at", token.expires_at() == 0 ? json::value() : json::value(FormatIdentityTime(token.expires_at()))},
          {"links", RenderLinks(call, fmt::format("users/{}/application_credentials/{}", project.id(), token.id()))}};
}

void CheckRoles(const json::array& roles, const Resource& project) {
  for (const json::value& role : roles) {
    FieldReader fields("roles", role);
    for (const auto& [name, value] : RenderRole(project)) fields.TakeConstant(name, value);
    fields.Finish();
  }
}

Token ReadSettings(const Edit& edit, const Call& call, const Resource& project) {
  FieldReader fields("application_credential", call.GetBodyField("application_credential"));
  Token token;
  token.set_name(std::string(ReadText("name", fields.TakeRequired("name"))));
  if (token.name().empty()) ThrowInvalidInput("name", "", "is empty");
  token.set_description(fields.TakeNullableText("description").value_or(""));
  const json::value* is_unrestricted = fields.TakeUnlessNull("unrestricted");
  token.set_is_restricted(!is_unrestricted || !ReadBoolean("unrestricted", *is_unrestricted));
  if (const json::value* time = fields.TakeUnlessNull("expires_at")) {
    token.set_expires_at(ReadTime("expires_at", *time));
    if (token.expires_at() <= edit.GetTime() || token.expires_at() > edit.GetTime() + kMaxTokenLifetime) {
      ThrowInvalidValue("expires_at", *time, "is not within the next 100 years");
    }
  }
  if (const json::array* roles = fields.TakeNullableArray("roles", 1)) CheckRoles(*roles, project);
  fields.TakeConstant("access_rules", json::array());
  // A secret alone identifies its project, so it must be unique and unguessable.
  if (fields.TakeNonEmptyText("secret"))
    ThrowBadRequest("A chosen secret is not supported; omit it to have one generated.");
  fields.Finish();
  return token;
}

proto::OperationResult CreateCredential(Edit& edit, const TokenAuthority& authority, const Call& call,
                                        Resource project) {
  Token token = ReadSettings(edit, call, project);
  if (std::ranges::count(project.project_settings().tokens(), token.name(), GetCredentialName) > 0) {
    throw ApiError(409, "Conflict",
                   fmt::format("An application credential with the name {} exists.", Quote(token.name())));
  }
  std::string nonce = AddToken(edit, authority, token, project);
  edit.Put(project);
  proto::OperationResult result =
      MakeResult(201, json::object{{"application_credential", RenderCredential(call, project, token)}});
  result.add_token_nonces(std::move(nonce));
  return result;
}

}  // namespace

bool IsCredentialCall(const Call& call) {
  return call.HasPath({"v3", "users", "*", "application_credentials"}) ||
         call.HasPath({"v3", "users", "*", "application_credentials", "*"});
}

std::string ReadCredentials(const View& view, const Call& call) {
  const Resource project = view.Get(Resource::kProjectSettings, call.segments[2]);
  if (call.segments.size() == 5) {
    return RenderEntity("application_credential", RenderCredential(call, project, GetToken(project, call.segments[4])));
  }
  json::array credentials;
  for (const Token& token : project.project_settings().tokens()) {
    credentials.push_back(RenderCredential(call, project, token));
  }
  return RenderCollection(call, "application_credentials", std::move(credentials));
}

proto::OperationResult WriteCredentials(Edit& edit, const TokenAuthority& authority, const Call& call) {
  if (call.method != (call.segments.size() == 5 ? "DELETE" : "POST")) call.ThrowUnsupportedMethod();
  Resource project = GetWritableProject(edit, call.segments[2]);
  if (call.method == "POST") return CreateCredential(edit, authority, call, std::move(project));
  DeleteToken(edit, call.segments[4], std::move(project));
  return MakeResult(204);
}

}  // namespace epochwall::api
