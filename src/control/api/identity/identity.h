// The part of the OpenStack Identity v3 API that Networking clients need, as another view of projects and tokens.
//
// There is one domain. Each project is also a user of the same ID and name, whose passwords and application credentials
// are the project's tokens. A login returns the secret that it was given, so it stores nothing, takes no epoch, and
// cannot outlive the deletion of that token (journal/openstack-clients.md).
#pragma once

#include "common/http_message.h"
#include "control/api/resources/projects.h"

namespace epochwall::api {

// Returns the version document, which needs no token, if `call` is for the root of a service in this directory.
std::optional<std::string> FindServiceVersion(const Call& call);
// The paths below /v3. A login is a read.
HttpResponse ReadIdentity(const View& view, const TokenAuthority& authority, const Call& call);
proto::OperationResult WriteIdentity(Edit& edit, const TokenAuthority& authority, const Call& call);

// Rewrites an error body to the Identity API's format, if `request` was for that API.
void ConvertIdentityError(const HttpRequest& request, HttpResponse& response);

}  // namespace epochwall::api
