#include "control/api/resources/projects.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/strings/escaping.h"
#include "common/crypto.h"
#include "control/api/request/api_error.h"
#include "control/api/request/operation_result.h"
#include "control/api/resources/keystone_projects.h"
#include "control/api/resources/listing.h"
#include "control/api/resources/logs.h"
#include "control/api/resources/rendering.h"
#include "control/api/resources/resource_writes.h"
#include "control/api/resources/security_groups.h"
#include "control/api/resources/token_revocations.h"
#include "control/api/store/cluster_version_row.h"

namespace epochwall::api {
namespace {

constexpr int kMaxTokenCount = 32;

bool IsExpired(const Token& token, int64_t now) { return token.expires_at() != 0 && token.expires_at() <= now; }

json::object RenderToken(const Token& token) {
  return {{"id", token.id()},
          {"created_at", FormatTime(token.created_at())},
          {"expires_at", token.expires_at() == 0 ? json::value() : json::value(FormatTime(token.expires_at()))}};
}

void RemoveTokens(Resource& project, absl::FunctionRef<bool(const Token&)> should_remove) {
  auto& tokens = *project.mutable_project_settings()->mutable_tokens();
  for (const Token& token : tokens) {
    if (should_remove(token)) RecordRevocation(token, *project.mutable_project_settings());
  }
  tokens.erase(std::remove_if(tokens.begin(), tokens.end(), should_remove), tokens.end());
}

proto::OperationResult CreateProjects(Edit& edit, const TokenAuthority& authority, const Call& call) {
  edit.RequireOperator("create projects");
  google::protobuf::RepeatedPtrField<std::string> nonces;
  proto::OperationResult result = CreateEach(edit, kProjectType, call, [&](FieldReader& fields) {
    Resource project = MakeProject(edit, fields);
    Token token;
    nonces.Add(AddToken(edit, authority, token, project));
    StoreNewProject(edit, project);
    return project;
  });
  result.mutable_token_nonces()->Swap(&nonces);
  return result;
}

int64_t ReadExpiry(const Edit& edit, const Call& call) {
  int64_t expires_at = 0;
  if (*call.body != json::object()) {
    FieldReader fields("token", call.GetBodyField("token"));
    if (const auto lifetime = fields.TakeNullableInteger("expires_in", 1, kMaxTokenLifetime)) {
      expires_at = edit.GetTime() + *lifetime;
    }
    fields.Finish();
  }
  return expires_at;
}

// Returns the caller's token, or null for the operator.
const Token* AuthorizeTokenChange(const Edit& edit, const Resource& project) {
  const Token* token = FindToken(project, &Token::id, edit.GetCaller().token_id);
  if (token != nullptr && token->is_restricted()) {
    throw ApiError(403, "PolicyNotAuthorized", "A restricted application credential cannot create or delete tokens.");
  }
  return token;
}

proto::OperationResult CreateToken(Edit& edit, const TokenAuthority& authority, const Call& call, Resource project) {
  Token token;
  token.set_expires_at(ReadExpiry(edit, call));
  std::string nonce = AddToken(edit, authority, token, project);
  edit.Put(project);
  proto::OperationResult result = MakeResult(201, json::object{{"token", RenderToken(token)}});
  result.add_token_nonces(std::move(nonce));
  return result;
}

// In one write, because a token that outlived another could issue a successor.
void RevokeOtherTokens(Edit& edit, const Call& call, Resource project) {
  AuthorizeTokenChange(edit, project);
  FieldReader fields("the request body", *call.body);
  const std::optional<std::string> kept_id = fields.TakeText("except");
  fields.Finish();
  if (kept_id) GetToken(project, *kept_id);
  RemoveTokens(project,
               [&](const Token& token) { return token.id() != kept_id && token.id() != edit.GetCaller().token_id; });
  proto::ProjectResource& settings = *project.mutable_project_settings();
  for (const Token& token : settings.suspended_tokens()) RecordRevocation(token, settings);
  settings.clear_suspended_tokens();
  settings.set_rotation_epoch(edit.GetEpoch());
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
    return Caller{kOperatorTenant, std::string(kOperatorProjectId), std::string(kOperatorProjectId), now};
  }
  for (const uint64_t number : store.GetIndex().List(Index::kTokenDigest, 0, HashText(digest))) {
    const auto project = store.GetProject(number);
    const Token* token = FindToken(*project, &Token::digest, digest);
    if (token != nullptr && !IsExpired(*token, now)) return Caller{TenantId{number}, project->id(), token->id(), now};
  }
  return std::nullopt;
}

const Token* FindToken(const Resource& project, const std::string& (Token::*field)() const, std::string_view value) {
  const auto& tokens = project.project_settings().tokens();
  const auto token = std::ranges::find(tokens, value, field);
  return token == tokens.end() ? nullptr : &*token;
}

const Token& GetToken(const Resource& project, std::string_view id) {
  if (const Token* token = FindToken(project, &Token::id, id)) return *token;
  throw ApiError(404, "TokenNotFound", fmt::format("Token {} could not be found.", Quote(id)));
}

std::string AddToken(Edit& edit, const TokenAuthority& authority, Token& token, Resource& project) {
  // A token cannot outlive the token that issued it.
  const Token* issuer = AuthorizeTokenChange(edit, project);
  if (issuer != nullptr && issuer->expires_at() != 0 && !IsExpired(token, issuer->expires_at())) {
    token.set_expires_at(issuer->expires_at());
  }
  // Only at the limit, because a wall clock that is ahead for a while would otherwise delete valid tokens for good.
  if (project.project_settings().tokens_size() >= kMaxTokenCount) {
    RemoveTokens(project, [&](const Token& token) { return IsExpired(token, edit.GetTime()); });
  }
  if (project.project_settings().tokens_size() >= kMaxTokenCount) {
    throw ApiError(409, "OverQuota", fmt::format("A project has at most {} tokens.", kMaxTokenCount));
  }
  std::string nonce = authority.GetOperatorTokens().MakeNonce(edit.GetRandomSource().GenerateBytes());
  token.set_id(absl::BytesToHexString(edit.GetRandomSource().GenerateBytes()));
  token.set_digest(ComputeSha256(authority.GetOperatorTokens().DeriveSecret(nonce)));
  token.set_created_at(edit.GetTime());
  token.set_creation_epoch(edit.GetEpoch());
  token.set_is_revocation_recorded(ReadClusterVersion(edit.GetStore()) > policy::kPreviousClusterVersion);
  *project.mutable_project_settings()->add_tokens() = token;
  return nonce;
}

void DeleteToken(Edit& edit, const std::string& token_id, Resource project) {
  AuthorizeTokenChange(edit, project);
  GetToken(project, token_id);
  RemoveTokens(project, [&](const Token& token) { return token.id() == token_id; });
  edit.Put(project);
}

std::string ReadProjectName(const View& view, FieldReader& fields, std::string_view project_id) {
  std::string name(ReadText("name", fields.TakeRequired("name")));
  if (name.empty()) ThrowInvalidInput("name", name, "is empty");
  for (const uint64_t number : view.ListByName(Resource::kProjectSettings, name)) {
    if (view.GetStore().GetProject(number)->id() == project_id) continue;
    throw ApiError(409, "ProjectExists", fmt::format("A project with the name {} exists.", Quote(name)));
  }
  return name;
}

Resource MakeProject(Edit& edit, FieldReader& fields) {
  const std::string name = ReadProjectName(edit, fields);
  Resource project = edit.MakeResource({}, absl::BytesToHexString(edit.GetRandomSource().GenerateBytes()));
  project.set_name(name);
  project.set_description(fields.TakeNullableText("description").value_or(""));
  return project;
}

void StoreNewProject(Edit& edit, Resource& project) {
  *project.mutable_project() = MakeReference(project);
  project.mutable_project_settings();
  edit.Put(project);
  EnsureDefaultSecurityGroup(edit, project.project());
}

Resource GetWritableProject(const Edit& edit, std::string_view id) {
  Resource project = edit.Get(Resource::kProjectSettings, id);
  if (project.number() == ToNumber(kOperatorTenant)) {
    ThrowInvalidInput("project", project.id(), "is built in, and its token is in admin_token_file");
  }
  return project;
}

void DeleteProject(Edit& edit, const Resource& project) {
  edit.RequireOperator("delete projects");
  const IndexReader index = edit.GetIndex();
  for (const ResourceKind kind :
       {Resource::kNetwork, Resource::kRouter, Resource::kFloatingIp, Resource::kAddressGroup, Resource::kQosPolicy}) {
    RefuseIfUsed(edit, project, index.FindFirst(Index::kProject, kind, project.number()));
  }
  std::optional<Resource> default_group;
  for (const uint64_t number : index.List(Index::kProject, Resource::kSecurityGroup, project.number())) {
    default_group = edit.GetStore().GetResource(number);
    RefuseIfUsed(edit, project, default_group->security_group().is_default() ? 0 : number);
  }
  if (!DeleteLogs(edit, project) ||
      (default_group && !DeleteWithDependents(edit, kSecurityGroupType, *default_group))) {
    return MarkPartlyDeleted(edit, project.number());
  }
  edit.Delete(project.number());
}

Resource MakeOperatorProject() {
  Resource project;
  project.set_number(ToNumber(kOperatorTenant));
  project.set_id(std::string(kOperatorProjectId));
  project.set_name(project.id());
  return project;
}

void EnsureOperatorProject(Edit& edit) {
  if (edit.GetStore().Contains(MakeKey(RowType::kResource, ToNumber(kOperatorTenant)))) return;
  WriteClusterVersion(edit, policy::kClusterVersion);  // This is a new cluster's first write.
  Resource project = MakeOperatorProject();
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
  if (call.method == "PUT" && call.segments.size() == 3) return RegisterProject(edit, call);
  Resource project = GetWritableProject(edit, call.segments[2]);
  if (call.method == "POST" && call.HasPath({"v1", "projects", "*", "tokens"})) {
    return CreateToken(edit, authority, call, std::move(project));
  }
  if (call.method == "POST" && call.HasPath({"v1", "projects", "*", "tokens", "revoke-others"})) {
    RevokeOtherTokens(edit, call, std::move(project));
    return MakeResult(204);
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
