// What Keystone's roles permit. docs/openstack.md has the table.
#pragma once

#include "control/api/request/call.h"
#include "control/openstack/token_info.h"
#include "proto/keystone.pb.h"

namespace epochwall::controller {

// Returns the caller as whom `call` is executed. Throws a 403 if no role of `token` permits it.
proto::KeystoneCaller AuthorizeCall(const openstack::TokenInfo& token, const api::Call& call);

}  // namespace epochwall::controller
