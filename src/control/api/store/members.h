// Changes an address group's member pages, at a cost that follows the change and not the group.
#pragma once

#include <span>

#include "control/api/store/edit.h"

namespace epochwall::api {

// `prefixes` are sorted and distinct. Throws an ApiError if one to add is a member or one to remove is not.
void ChangeMembers(Edit& edit, const Resource& group, std::span<const IpPrefix> prefixes, bool are_added);

}  // namespace epochwall::api
