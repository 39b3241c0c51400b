#include "control/api/resources/projects.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/strings/escaping.h"
#include "common/crypto.h"
#include "control/api/request/api_error.h"
#include "control/api/request/operation_result.h"
#include "control/api/resources/listing.h"
#include "control/api/resources/rendering.h"
#include "control/api/resources/resource_writes.h"
#include "control/api/resources/security_groups.h"

namespace epochwall::api {
namespace {

using Token = proto::ProjectResource::Token;

constexpr int kMaxTokenCount = 32;
constexpr int64_t kMaxTokenLifetime = int64_t{100} * 365 * 24 * 3600;

bool IsExpired(const Token& token, int64_t now) { return token.expires_at() != 0 && token.expires_at() <= now; }

const Token* FindToken(const Resource& project, const std::string& (Token::*field)() const, std::string_view value) {
  const auto& tokens = project.project_settings().tokens();
  const auto token = std::ranges::find(tokens, value, field);
  return token == tokens.end() ? nullptr : &*token;
}

json::object RenderToken(const Token& token) {
  return {{"id", token.id()},
          {"created_at", FormatTime(token.created_at())},
          {"expires_at", token.expires_at() == 0 ? json::value() : json::value(FormatTime(token.expires_at()))}};
}

// Adds a token to `project`, and returns its nonce.
std::string IssueToken(Edit& edit, const TokenAuthority& authority, int64_t expires_at, Resource& project) {
  std::string nonce = authority.GetOperatorTokens().MakeNonce(edit.GetRandomSource().GenerateBytes());
  Token& token = *project.mutable_project_settings()->add_tokens();
  token.set_id(absl::BytesToHexString(edit.GetRandomSource().GenerateBytes()));
  token.set_digest(ComputeSha256(authority.GetOperatorTokens().DeriveSecret(nonce)));
  token.set_created_at(edit.GetTime());
  token.set_expires_at(expires_at);
  return nonce;
}

void RemoveTokens(Resource& project, absl::FunctionRef<bool(const Token&)> should_remove) {
  auto& tokens = *project.mutable_project_settings()->mutable_tokens();
  tokens.erase(std::remove_if(tokens.begin(), tokens.end(), should_remove), tokens.end());
}

void StoreNewProject(Edit& edit, Resource& project) {
  *project.mutable_project() = MakeReference(project);
  project.mutable_project_settings();
  edit.Put(project);
  EnsureDefaultSecurityGroup(edit, project.project());
}

proto::OperationResult CreateProjects(Edit& edit, const TokenAuthority& authority, const Call& call) {
  edit.RequireOperator("create projects");
  google::protobuf::RepeatedPtrField<std::string> nonces;
  proto::OperationResult result = CreateEach(edit, kProjectType, call, [&](FieldReader& fields) {
    const std::string name(ReadText("name", fields.TakeRequired("name")));
    if (name.empty()) ThrowInvalidInput("name", name, "is empty");
    if (!edit.ListByName(Resource::kProjectSettings, name).empty()) {
      throw ApiError(409, "ProjectExists", fmt::format("A project with the name {} exists.", Quote(name)));
    }
    Resource project = edit.MakeResource({}, absl::BytesToHexString(edit.GetRandomSource().GenerateBytes()));
    project.set_name(name);
    project.set_description(fields.TakeText("description").value_or(""));
    nonces.Add(IssueToken(edit, authority, 0, project));
    StoreNewProject(edit, project);
    return project;
  });
  result.mutable_token_nonces()->Swap(&nonces);
  return result;
}

void DeleteProject(Edit& edit, const Resource& project) {
  edit.RequireOperator("delete projects");
  const IndexReader index = edit.GetIndex();
  for (const ResourceKind kind : {Resource::kNetwork, Resource::kAddressGroup}) {
    RefuseIfUsed(edit, project, index.FindFirst(Index::kProject, kind, project.number()));
  }
  for (const uint64_t number : index.List(Index::kProject, Resource::kSecurityGroup, project.number())) {
    const Resource group = edit.GetStore().GetResource(number);
    RefuseIfUsed(edit, project, group.security_group().is_default() ? 0 : number);
    kSecurityGroupType.prepare_delete(edit, group);
    edit.Delete(number);
  }
  edit.Delete(project.number());
}

int64_t ChooseExpiry(const Edit& edit, const Call& call, const Resource& project) {
  int64_t expires_at = 0;
  if (*call.body != json::object()) {
    FieldReader fields("token", call.GetBodyField("token"));
    if (const auto lifetime = fields.TakeInteger("expires_in", 1, kMaxTokenLifetime)) {
      expires_at = edit.GetTime() + *lifetime;
    }
    fields.Finish();
  }
  // A token cannot outlive the token that issued it.
  const Token* issuer = FindToken(project, &Token::id, edit.GetCaller().token_id);
  if (issuer == nullptr || issuer->expires_at() == 0) return expires_at;
  return expires_at == 0 ? issuer->expires_at() : std::min(expires_at, issuer->expires_at());
}

proto::OperationResult CreateToken(Edit& edit, const TokenAuthority& authority, const Call& call, Resource project) {
  // Only at the limit, because a wall clock that is ahead for a while would otherwise delete valid tokens for good.
  if (project.project_settings().tokens_size() >= kMaxTokenCount) {
    RemoveTokens(project, [&](const Token& token) { return IsExpired(token, edit.GetTime()); });
  }
  if (project.project_settings().tokens_size() >= kMaxTokenCount) {
    throw ApiError(409, "OverQuota", fmt::format("A project has at most {} tokens.", kMaxTokenCount));
  }
  std::string nonce = IssueToken(edit, authority, ChooseExpiry(edit, call, project), project);
  edit.Put(project);
  proto::OperationResult result =
      MakeResult(201, json::object{{"token", RenderToken(*project.project_settings().tokens().rbegin())}});
  result.add_token_nonces(std::move(nonce));
  return result;
}

void DeleteToken(Edit& edit, const std::string& token_id, Resource project) {
  if (FindToken(project, &Token::id, token_id) == nullptr) {
    throw ApiError(404, "TokenNotFound", fmt::format("Token {} could not be found.", Quote(token_id)));
  }
  RemoveTokens(project, [&](const Token& token) { return token.id() == token_id; });
  edit.Put(project);
}

void RenderProject(const Resource& project, FieldWriter& fields) {
  fields.Set("id", project.id());
  fields.Set("name", project.name());
  fields.Set("description", project.description());
  json::array tokens;
  for (const Token& token : project.project_settings().tokens()) tokens.push_back(RenderToken(token));
  fields.Set("tokens", std::move(tokens));
  json::object quotas;
  for (const auto& quota : project.project_settings().quotas()) quotas[quota.name()] = quota.limit();
  fields.Set("quota_overrides", std::move(quotas));
}

}  // namespace

std::optional<Caller> TokenAuthority::Authenticate(const RowStore& store, const std::string& digest,
                                                   int64_t now) const {
  if (operator_tokens_.IsAccepted(digest)) {
    return Caller{kOperatorTenant, std::string(kOperatorProjectId), std::string(kOperatorProjectId)};
  }
  for (const uint64_t number : store.GetIndex().List(Index::kTokenDigest, 0, HashText(digest))) {
    const auto project = store.GetProject(number);
    const Token* token = FindToken(*project, &Token::digest, digest);
    if (token != nullptr && !IsExpired(*token, now)) return Caller{TenantId{number}, project->id(), token->id()};
  }
  return std::nullopt;
}

void EnsureOperatorProject(Edit& edit) {
  if (edit.GetStore().Contains(MakeKey(RowType::kResource, ToNumber(kOperatorTenant)))) return;
  Resource project;
  project.set_number(ToNumber(kOperatorTenant));
  project.set_id(std::string(kOperatorProjectId));
  project.set_name(project.id());
  project.set_created_at(edit.GetTime());
  StoreNewProject(edit, project);
}

std::string ReadProjects(const View& view, const Call& call) {
  if (call.segments.size() == 2) return ListResources(view, kProjectType, call);
  if (call.segments.size() == 3) return ShowResource(view, kProjectType, call);
  if (!call.HasPath({"v1", "projects", "*", "tokens"})) call.ThrowUnknownPath();
  call.RefuseParametersExcept({});
  const std::string selection[] = {"tokens"};
  json::object body =
      RenderResource(kProjectType, nullptr, view.Get(Resource::kProjectSettings, call.segments[2]), selection);
  return json::serialize(body);
}

proto::OperationResult WriteProjects(Edit& edit, const TokenAuthority& authority, const Call& call) {
  if (call.segments.size() == 2) {
    if (call.method != "POST") call.ThrowUnsupportedMethod();
    return CreateProjects(edit, authority, call);
  }
  Resource project = edit.Get(Resource::kProjectSettings, call.segments[2]);
  if (project.number() == ToNumber(kOperatorTenant)) {
    ThrowInvalidInput("project", project.id(), "is built in, and its token is in admin_token_file");
  }
  if (call.method == "POST" && call.HasPath({"v1", "projects", "*", "tokens"})) {
    return CreateToken(edit, authority, call, std::move(project));
  }
  if (call.method != "DELETE") call.ThrowUnsupportedMethod();
  if (call.HasPath({"v1", "projects", "*", "tokens", "*"})) {
    DeleteToken(edit, call.segments[4], std::move(project));
  } else if (call.segments.size() == 3) {
    DeleteProject(edit, project);
  } else {
    call.ThrowUnknownPath();
  }
  return MakeResult(204);
}

constinit const ResourceType kProjectType = {
    .names = GetNames(Resource::kProjectSettings),
    .render = RenderProject,
};

}  // namespace epochwall::api
