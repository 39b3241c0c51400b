// Callers and projects that Keystone defines. A project gets its row when it is first used.
#pragma once

#include "common/http_message.h"
#include "control/api/request/call.h"
#include "control/api/store/edit.h"
#include "proto/keystone.pb.h"

namespace epochwall::api {

// These use a header whose name no HTTP client can send.
void SetKeystoneCaller(HttpRequest& request, const proto::KeystoneCaller& caller);
std::optional<proto::KeystoneCaller> FindKeystoneCaller(const HttpRequest& request);
bool IsKeystoneOperator(const HttpRequest& request);

// Returns nothing unless the caller's project has a row.
std::optional<Caller> ResolveKeystoneCaller(const RowStore& store, const proto::KeystoneCaller& caller, int64_t now);
// Returns the operator's request that adds or renames the caller's project, if one is needed. It has no token.
std::optional<HttpRequest> MakeProjectRegistration(const RowStore& store, const proto::KeystoneCaller& caller);
// PUT /v1/projects/ID
proto::OperationResult RegisterProject(Edit& edit, const Call& call);
// As in Neutron, the operator may act for a project of which only Keystone knows. Its name is its ID until it is used.
void EnsureKeystoneProject(Edit& edit, const std::string& project_id);
bool MayBeKeystoneProject(const View& view, const std::string& project_id);

}  // namespace epochwall::api
