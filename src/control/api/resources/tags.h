// The tags of a resource: /v2.0/COLLECTION/ID/tags and .../tags/TAG.
#pragma once

#include "common/http_message.h"
#include "control/api/request/call.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

// Replaces the tags of `resource`, which the caller stores.
void SetTags(const json::value& values, Resource& resource);

HttpResponse ReadTags(const Call& call, const Resource& resource);
// .../tags takes PUT (replace), POST (add) and DELETE; .../tags/TAG takes PUT and DELETE.
proto::OperationResult WriteTags(Edit& edit, const Call& call, Resource resource);

}  // namespace epochwall::api
