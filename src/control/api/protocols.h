// Neutron's names for IP protocols.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace epochwall::api {

// Accepts a name in any letter case, or a number from 0 to 255.
std::optional<uint8_t> ParseProtocol(std::string_view text);
// True for the values of a rule's `protocol` that mean every protocol: "any" and 0. Protocol 0 itself is "hopopt".
bool IsAnyProtocol(std::string_view text);
// True for the protocols that an IPv4 rule may not name. Neutron, whose rules only allow, counts protocol 41 among
// them. IPv4 carries it too (6in4), so a deny rule may name it.
bool IsIpv6OnlyProtocol(uint8_t protocol, bool is_deny_rule);
// Returns the name or, if there is none, the number.
std::string FormatProtocol(uint32_t protocol);

}  // namespace epochwall::api
