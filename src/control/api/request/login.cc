#include "control/api/request/login.h"

#include <fmt/format.h>

#include "absl/strings/match.h"
#include "control/api/request/api_error.h"

namespace epochwall::api {
namespace {

void CheckDomain(const json::value& domain) {
  FieldReader fields("domain", domain);
  for (const std::string_view field : {"id", "name"}) {
    const auto value = fields.TakeNonEmptyText(field);
    if (!value || absl::EqualsIgnoreCase(*value, "default")) continue;
    ThrowUnauthorized(fmt::format("The domain {} is {}; the only domain is 'default'.", field, Quote(*value)));
  }
  fields.Finish();
}

// Reads a user or a project, which have the same IDs and names.
void ReadProjectReference(FieldReader fields, Login& login) {
  if (auto id = fields.TakeNonEmptyText("id")) login.project_ids.push_back(std::move(*id));
  if (auto name = fields.TakeNonEmptyText("name")) login.project_names.push_back(std::move(*name));
  if (const json::value* domain = fields.TakeUnlessNull("domain")) CheckDomain(*domain);
  fields.Finish();
}

void ReadIdentity(const json::value& identity, Login& login) {
  FieldReader fields("identity", identity);
  const json::array& methods = ReadArray("methods", fields.TakeRequired("methods"), 1);
  login.method = methods.empty() ? "" : ReadText("methods", methods[0]);
  if (login.method != "token" && login.method != "password" && login.method != "application_credential") {
    ThrowInvalidInput("methods", login.method, "is not token, password or application_credential");
  }
  FieldReader credentials(login.method, fields.TakeRequired(login.method));
  if (login.method == "token") {
    login.secret = ReadText("id", credentials.TakeRequired("id"));
  } else if (login.method == "password") {
    FieldReader user("user", credentials.TakeRequired("user"));
    login.secret = ReadText("password", user.TakeRequired("password"));
    ReadProjectReference(std::move(user), login);
  } else {
    login.secret = ReadText("secret", credentials.TakeRequired("secret"));
    login.credential_id = credentials.TakeNonEmptyText("id");
    login.credential_name = credentials.TakeNonEmptyText("name");
    if (const json::value* user = credentials.TakeUnlessNull("user")) ReadProjectReference({"user", *user}, login);
  }
  credentials.Finish();
  fields.Finish();
}

}  // namespace

Login Login::Parse(std::string_view body) {
  if (body.size() > kMaxLoginBytes) {
    ThrowTooLarge(fmt::format("The body has {} bytes; the limit for a login is {}.", body.size(), kMaxLoginBytes));
  }
  const json::value root = ParseBody(body);
  FieldReader envelope("the request body", root);
  FieldReader fields("auth", envelope.TakeRequired("auth"));
  Login login;
  ReadIdentity(fields.TakeRequired("identity"), login);
  if (const json::value* value = fields.TakeUnlessNull("scope"); value && *value != "unscoped") {
    FieldReader scope("scope", *value);
    const json::value* project = scope.TakeUnlessNull("project");
    if (!project)
      ThrowUnauthorized(fmt::format("The scope is {}; a token's scope is its project.", Quote(serialize(*value))));
    ReadProjectReference({"project", *project}, login);
    scope.Finish();
  }
  fields.Finish();
  envelope.Finish();
  return login;
}

}  // namespace epochwall::api
