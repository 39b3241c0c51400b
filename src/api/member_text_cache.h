// The JSON text of address groups' members, in chunks of consecutive rows.
//
// Neutron answers add_addresses and remove_addresses with the whole group. With this cache that costs formatting the
// one chunk that changed and copying the rest (journal/api-catalog.md).
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "absl/container/btree_map.h"

namespace epochwall::api {

using Rows = absl::btree_map<std::string, std::string, std::less<>>;

class MemberTextCache {
 public:
  void Invalidate(std::string_view member_key);
  void EraseGroup(uint64_t group);
  // Appends `"PREFIX","PREFIX"`.
  void AppendMembers(const Rows& rows, uint64_t group, std::string& output);

 private:
  // From the lowest key that a chunk covers to its text, which has a comma after each member. Empty text is stale.
  using Chunks = std::map<std::string, std::string, std::less<>>;

  void FormatChunk(const Rows& rows, Chunks::iterator chunk, std::string_view group_end);

  Chunks chunks_;
};

}  // namespace epochwall::api
