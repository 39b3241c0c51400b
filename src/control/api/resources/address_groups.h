// /v2.0/address-groups.
#pragma once

#include "control/api/request/field_reader.h"
#include "control/api/resources/resource_type.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

extern const ResourceType kAddressGroupType;

// add_addresses and remove_addresses. The caller stores `group`.
void ChangeAddresses(Edit& edit, const json::value& addresses, bool are_added, Resource& group);

}  // namespace epochwall::api
