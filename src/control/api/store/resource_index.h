// Secondary indexes and counts over the resource rows. They are a pure function of the rows and are never stored.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "control/api/store/address_allocations.h"
#include "proto/catalog.pb.h"

namespace epochwall::api {

using Resource = proto::Resource;
using ResourceKind = Resource::KindCase;

// Each index maps (owner, value) to resource numbers. Where one of the two is a hash, the caller verifies the result.
enum class Index : uint8_t {
  // Almost unique, and searched only for one value, so these are hash tables.
  kId,           // (kind, hash of the ID)
  kUniqueKey,    // (security group, rule match), (network, MAC), (0, tunnel address), hashed
  kTokenDigest,  // (0, hash of a token's digest): its project
  // These are ordered.
  kProject,    // (kind, project)
  kName,       // (hash of the kind and name, project)
  kReference,  // (network, subnet, host or security group; kind of the subnet, port or rule that belongs to it)
  kRemote,     // (security group or address group, 0): rules that match it
  kCount,
};

uint64_t HashText(std::string_view text, int salt = 0);
// Equal for duplicates: rules of one group that match the same packets, with the same action and priority.
std::string EncodeRuleMatch(const proto::Rule& rule);
// Returns the security group or address group that the rule matches, or 0.
uint64_t GetRemoteNumber(const proto::Rule& rule);

class ResourceIndex {
 public:
  // Either may be null.
  void Replace(const Resource* before, const Resource* after);

  // Ordered by value, then number. In an ordered index, an absent `value` matches all.
  std::vector<uint64_t> List(Index index, uint64_t owner, std::optional<uint64_t> value) const;
  // In an ordered index. Returns 0 if there is none.
  uint64_t FindFirst(Index index, uint64_t owner, uint64_t value) const;
  // `owner` is a project or, for rules, also a security group.
  int64_t CountResources(uint64_t owner, ResourceKind kind) const { return GetCount({owner, kind}); }
  int64_t CountMembers(uint64_t project) const { return GetCount({project, kMemberCounter}); }
  const AddressAllocations& GetAllocations() const { return allocations_; }

 private:
  struct Entry {
    uint64_t owner;
    uint64_t value;
    uint64_t number;
    auto operator<=>(const Entry&) const = default;
  };
  using Entries = absl::InlinedVector<std::pair<Index, Entry>, 12>;
  using Counter = std::pair<uint64_t, int>;
  using HashedIndex = absl::flat_hash_map<std::pair<uint64_t, uint64_t>, absl::InlinedVector<uint64_t, 2>>;
  static constexpr int kMemberCounter = -1;
  static constexpr size_t kHashedIndexCount = static_cast<size_t>(Index::kProject);

  static bool IsHashed(Index index) { return index < Index::kProject; }
  static size_t GetOrderedOffset(Index index) { return static_cast<size_t>(index) - kHashedIndexCount; }
  static Entries ListEntries(const Resource* resource);
  void Insert(Index index, const Entry& entry);
  void Erase(Index index, const Entry& entry);
  void UpdateUsage(const Resource& resource, int sign);
  void AddToCount(const Counter& counter, int64_t amount);
  int64_t GetCount(const Counter& counter) const;

  std::array<HashedIndex, kHashedIndexCount> hashed_indexes_;
  std::array<absl::btree_set<Entry>, static_cast<size_t>(Index::kCount) - kHashedIndexCount> ordered_indexes_;
  absl::flat_hash_map<Counter, int64_t> counts_;
  AddressAllocations allocations_;
};

}  // namespace epochwall::api
