// A project's record of its revoked tokens. Only a restore reads it, to merge two versions of the project that each
// lack some of the other's tokens.
#pragma once

#include "proto/catalog.pb.h"

namespace epochwall::api {

void RecordRevocation(const proto::ProjectResource::Token& token, proto::ProjectResource& settings);
// Adds the revocations of `other` to `settings`.
void MergeRevocations(const proto::ProjectResource& other, proto::ProjectResource& settings);
// Whether `project` has the token `id`, valid or suspended.
bool HasToken(const proto::Resource& project, const std::string& id);
// Also true if `project` lacks `token`, and has discarded the records of tokens of that age.
bool IsRevocationKnown(const proto::Resource& project, const proto::ProjectResource::Token& token);
// Also true if `project` lacks `token`, and an earlier release may have revoked it.
bool HasRevoked(const proto::Resource& project, const proto::ProjectResource::Token& token);

}  // namespace epochwall::api
