// What Keystone's roles permit. docs/openstack.md has the table.
#pragma once

#include <optional>

#include "control/api/parsed_request.h"
#include "control/openstack/token_info.h"
#include "proto/keystone.pb.h"

namespace epochwall::controller {

// Sets the caller as whom `request` is executed. Throws a 403 if no role of `token` permits it, unless an earlier
// attempt may have been permitted and the user may read its result: then FindRefusedRetry returns that 403.
void AuthorizeRequest(const openstack::TokenInfo& token, api::ParsedRequest& request);

struct RefusedRetry {
  std::shared_ptr<api::ParsedRequest> key_lookup;
  HttpResponse refusal;  // The response if the Idempotency-Key has no result.
};

std::optional<RefusedRetry> FindRefusedRetry(const HttpRequest& request);

}  // namespace epochwall::controller
