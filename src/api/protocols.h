// Neutron's names for IP protocols.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace epochwall::api {

// Accepts a name in lower case, or a number from 0 to 255.
std::optional<uint32_t> ParseProtocol(std::string_view text);
// Returns the name or, if there is none, the number.
std::string FormatProtocol(uint32_t protocol);

}  // namespace epochwall::api
