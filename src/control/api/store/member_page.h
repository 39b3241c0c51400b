// The stored form of an address group's members: sorted, and cut into pages that are rows of their own.
//
// A page's key is the group and its first member. Changing one member rewrites one page of a few hundred bytes, while
// a bulk change, a checkpoint and a load handle dozens of members for each row (journal/api-catalog.md).
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/ip_address.h"

namespace epochwall::api {

inline constexpr size_t kMaxPageMembers = 64;

// Keys sort as their members do.
std::string MakePageKey(uint64_t group, const IpPrefix& first_member);
IpPrefix GetFirstMember(std::string_view page_key);

// Both are sorted.
std::vector<IpPrefix> SubtractMembers(std::span<const IpPrefix> left, std::span<const IpPrefix> right);

// History stores lists of any length in this encoding too.
std::string EncodePage(std::span<const IpPrefix> members);
std::vector<IpPrefix> DecodePage(std::string_view page);
// Appends to `members`.
void DecodePage(std::string_view page, std::vector<IpPrefix>& members);
// Returns `"PREFIX",` for each member.
std::string FormatPage(std::string_view page);

}  // namespace epochwall::api
