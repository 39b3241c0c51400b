// Compares the value of a field in Neutron with that of its copy, whatever the order of lists and the spelling of
// addresses.
#pragma once

#include "cli/client/json_fields.h"

namespace epochwall::client {

// Null, an empty string and an empty list are equal. An object's copy may have more fields.
bool IsEquivalent(const json::value& source, const json::value& copy);

struct ListDifference {
  json::array missing_items;  // Only the source has these.
  json::array extra_items;
};

// Either may be null.
ListDifference CompareLists(const json::value& source, const json::value& copy);
// Null if it is absent.
const json::value& GetField(const json::value& resource, std::string_view field);

}  // namespace epochwall::client
