#include "control/api/identity/auth_tokens.h"

#include <fmt/format.h>

#include "common/crypto.h"
#include "control/api/identity/application_credentials.h"
#include "control/api/identity/entities.h"
#include "control/api/request/api_error.h"

namespace epochwall::api {
namespace {

// Clients require an expiry, so a token without one shows 2200-01-01.
constexpr int64_t kDistantExpiry = 7'258'118'400;

// The operator's project is stored only by the first write.
Resource GetCallerProject(const View& view, const Caller& owner) {
  return view.Find(Resource::kProjectSettings, owner.project_id).value_or(MakeOperatorProject());
}

// The operator's token is not stored.
Token GetCallerToken(const Resource& project, const Caller& owner) {
  if (const Token* token = FindToken(project, &Token::id, owner.token_id)) return *token;
  Token token;
  token.set_id(owner.token_id);
  token.set_created_at(project.created_at());
  return token;
}

HttpResponse DescribeToken(const Call& call, const Resource& project, const Token& token) {
  const std::string method = call.login ? call.login->method : "token";
  const json::object owner{
      {"id", project.id()}, {"name", project.name()}, {"domain", {{"id", kDomainId}, {"name", kDomainName}}}};
  json::object body{
      {"methods", json::array(1, json::value(method))},
      {"user", owner},
      {"project", owner},
      {"is_domain", false},
      {"roles", MakeList(RenderRole(project))},
      {"audit_ids", json::array(1, json::value(token.id()))},
      {"issued_at", FormatIdentityTime(token.created_at()) + "Z"},
      {"expires_at", FormatIdentityTime(token.expires_at() == 0 ? kDistantExpiry : token.expires_at()) + "Z"}};
  if (method == "application_credential") {
    body[method] = {{"id", token.id()}, {"name", GetCredentialName(token)}, {"restricted", token.is_restricted()}};
  }
  call.RefuseParametersExcept({"nocatalog"});
  if (!call.FindParameter("nocatalog")) body["catalog"] = RenderServiceCatalog(call);
  HttpResponse response = MakeJsonResponse(call.login ? 201 : 200, RenderEntity("token", std::move(body)));
  response.headers["X-Subject-Token"] = call.login ? call.login->secret : call.subject_token;
  return response;
}

void CheckClaim(std::string_view field, const std::string& claimed, const std::string& actual) {
  if (claimed == actual) return;
  ThrowUnauthorized(
      fmt::format("The login names the {} {}, but its secret belongs to {}.", field, Quote(claimed), Quote(actual)));
}

}  // namespace

HttpResponse IssueAuthToken(const View& view, const Call& call) {
  if (!call.login) call.ThrowUnknownPath();
  const Login& login = *call.login;
  const Resource project = GetCallerProject(view, view.GetCaller());
  const Token token = GetCallerToken(project, view.GetCaller());
  for (const std::string& id : login.project_ids) CheckClaim("user or project", id, project.id());
  for (const std::string& name : login.project_names) CheckClaim("user or project", name, project.name());
  if (login.credential_id) CheckClaim("application credential", *login.credential_id, token.id());
  if (login.credential_name) CheckClaim("application credential", *login.credential_name, GetCredentialName(token));
  return DescribeToken(call, project, token);
}

HttpResponse ValidateAuthToken(const View& view, const TokenAuthority& authority, const Call& call) {
  const Caller& caller = view.GetCaller();
  const auto owner =
      authority.Authenticate(view.GetStore(), ComputeSha256(call.subject_token), caller.authenticated_at);
  if (!owner || (!caller.IsOperator() && owner->tenant != caller.tenant)) {
    throw ApiError(404, "TokenNotFound", "The X-Subject-Token header is missing, unknown or expired.");
  }
  const Resource project = GetCallerProject(view, *owner);
  return DescribeToken(call, project, GetCallerToken(project, *owner));
}

}  // namespace epochwall::api
