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

void EnsureOperatorProject(Edit& edit);

// /v1/projects and below.
std::string ReadProjects(const View& view, const Call& call);
proto::OperationResult WriteProjects(Edit& edit, const TokenAuthority& authority, const Call& call);

}  // namespace epochwall::api
