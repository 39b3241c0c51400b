// Projects, their tokens, and authentication.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "control/api/request/call.h"
#include "control/api/resources/operator_tokens.h"
#include "control/api/resources/resource_type.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

using Token = proto::ProjectResource::Token;

inline constexpr int64_t kMaxTokenLifetime = int64_t{100} * 365 * 24 * 3600;

extern const ResourceType kProjectType;

class TokenAuthority {
 public:
  explicit TokenAuthority(OperatorTokens operator_tokens) : operator_tokens_(std::move(operator_tokens)) {}

  const OperatorTokens& GetOperatorTokens() const { return operator_tokens_; }
  // `digest` is the SHA-256 of a secret.
  std::optional<Caller> Authenticate(const RowStore& store, const std::string& digest, int64_t now) const;

 private:
  OperatorTokens operator_tokens_;
};

// FindToken returns null, and GetToken throws a 404, if `project` has no such token.
const Token* FindToken(const Resource& project, const std::string& (Token::*field)() const, std::string_view value);
const Token& GetToken(const Resource& project, std::string_view id);
// Completes `token`, adds it to `project` without storing that, and returns the nonce of its secret.
std::string AddToken(Edit& edit, const TokenAuthority& authority, Token& token, Resource& project);
void DeleteToken(Edit& edit, const std::string& token_id, Resource project);

// Throws a 409 if another project than `project_id` has the name.
std::string ReadProjectName(const View& view, FieldReader& fields, std::string_view project_id = {});
// Returns a project with the name and description in `fields`, for StoreNewProject.
Resource MakeProject(Edit& edit, FieldReader& fields);
void StoreNewProject(Edit& edit, Resource& project);
// Refuses the operator's project.
Resource GetWritableProject(const Edit& edit, std::string_view id);
void DeleteProject(Edit& edit, const Resource& project);
Resource MakeOperatorProject();
void EnsureOperatorProject(Edit& edit);

// /v1/projects and below.
std::string ReadProjects(const View& view, const Call& call);
proto::OperationResult WriteProjects(Edit& edit, const TokenAuthority& authority, const Call& call);

}  // namespace epochwall::api
