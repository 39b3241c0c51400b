// /v3/users/ID/application_credentials: a project's tokens.
#pragma once

#include "control/api/resources/projects.h"

namespace epochwall::api {

// A token that was created without a name is named by its ID.
inline const std::string& GetCredentialName(const Token& token) {
  return token.name().empty() ? token.id() : token.name();
}

bool IsCredentialCall(const Call& call);
std::string ReadCredentials(const View& view, const Call& call);
proto::OperationResult WriteCredentials(Edit& edit, const TokenAuthority& authority, const Call& call);

}  // namespace epochwall::api
