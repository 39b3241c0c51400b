// Projects, their tokens, and authentication.
//
// A token's secret is derived from a random nonce and the operator's token. Rows hold its digest, and the nonce for
// as long as the request that issued it can be retried, so neither the log nor a backup reveals a secret.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "control/api/request/call.h"
#include "control/api/resources/resource_type.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

extern const ResourceType kProjectType;

class TokenAuthority {
 public:
  explicit TokenAuthority(std::string_view admin_token);

  std::string DeriveSecret(std::string_view nonce) const;
  // `digest` is the SHA-256 of a secret.
  std::optional<Caller> Authenticate(const RowStore& store, const std::string& digest, int64_t now) const;

 private:
  std::string admin_digest_;  // Empty: there is no operator.
  std::string derivation_key_;
};

void EnsureOperatorProject(Edit& edit);

// /v1/projects and below.
std::string ReadProjects(const View& view, const Call& call);
proto::OperationResult WriteProjects(Edit& edit, const TokenAuthority& authority, const Call& call);

}  // namespace epochwall::api
