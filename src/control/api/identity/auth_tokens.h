// /v3/auth/tokens.
#pragma once

#include "common/http_message.h"
#include "control/api/resources/projects.h"

namespace epochwall::api {

// The caller has been authenticated by the secret of `call.login`.
HttpResponse IssueAuthToken(const View& view, const Call& call);
HttpResponse ValidateAuthToken(const View& view, const TokenAuthority& authority, const Call& call);

}  // namespace epochwall::api
