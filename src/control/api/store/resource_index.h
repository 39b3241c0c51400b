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
#include "absl/functional/function_ref.h"
#include "control/api/store/address_allocations.h"
#include "control/api/store/sharded_map.h"
#include "proto/catalog.pb.h"

namespace epochwall::api {

using Resource = proto::Resource;
using ResourceKind = Resource::KindCase;

// Each index maps (owner, value) to resource numbers. Where one of the two is a hash, the caller verifies the result.
enum class Index : uint8_t {
  // Almost unique, and searched only for one value, so these are hash tables.
  kId,           // (kind, hash of the ID)
  kUniqueKey,    // (security group, rule match), (network, MAC), (0, tunnel address), (project, a floating IP's port),
                 // hashed
  kTokenDigest,  // (0, hash of a token's digest): its project
  // These are ordered.
  kProject,    // (kind, project)
  kName,       // (hash of the kind and name, project)
  kReference,  // (network, subnet, host or security group; kind of the subnet, port or rule that belongs to it)
  kRemote,     // (security group or address group, 0): rules that match it. (QoS policy, 0): what has chosen it
  kPrefix,     // (network, hash of an encoded prefix): the ports that have it
  kCount,
};

// The owner under which Index::kReference has the external networks.
inline constexpr uint64_t kExternalNetworksOwner = UINT64_MAX;
// The same for the shared QoS policies. A default one is under its project.
inline constexpr uint64_t kSharedQosPoliciesOwner = UINT64_MAX - 1;

uint64_t HashText(std::string_view text, int salt = 0);
// Equal for duplicates: rules of one group that match the same packets, with the same action and priority.
std::string EncodeRuleMatch(const proto::Rule& rule);
// Returns the security group or address group that the rule matches, or 0.
uint64_t GetRemoteNumber(const proto::Rule& rule);
// The fixed IPs, then the allowed address pairs, without repeats.
std::vector<IpPrefix> ListPortPrefixes(const proto::PortResource& port);

struct IndexEntry {
  uint64_t owner;
  uint64_t value;
  uint64_t number;
  auto operator<=>(const IndexEntry&) const = default;
};

class ResourceIndex {
 public:
  // (project or security group, kind or one of the next two)
  using Counter = std::pair<uint64_t, int>;
  static constexpr int kMemberCounter = -1;
  static constexpr int kPublicAddressCounter = -2;

  // Returns what `resource` adds to each counter.
  static absl::InlinedVector<std::pair<Counter, int64_t>, 2> ListUsage(const Resource& resource);

  // Either may be null.
  void Replace(const Resource* before, const Resource* after);

  // Visits the entries from `first` to `last` in order, until `visit` returns false. In a hashed index, the two differ
  // only in `number`.
  void VisitEntries(Index index, const IndexEntry& first, const IndexEntry& last,
                    absl::FunctionRef<bool(const IndexEntry&)> visit) const;
  int64_t GetCount(const Counter& counter) const;
  const AddressAllocations& GetAllocations() const { return allocations_; }

 private:
  using Entry = IndexEntry;
  using Entries = absl::InlinedVector<std::pair<Index, Entry>, 12>;
  using HashedIndex = ShardedMap<std::pair<uint64_t, uint64_t>, absl::InlinedVector<uint64_t, 2>>;
  static constexpr size_t kHashedIndexCount = static_cast<size_t>(Index::kProject);

  static bool IsHashed(Index index) { return index < Index::kProject; }
  static size_t GetOrderedOffset(Index index) { return static_cast<size_t>(index) - kHashedIndexCount; }
  static Entries ListEntries(const Resource* resource);
  void Insert(Index index, const Entry& entry);
  void Erase(Index index, const Entry& entry);
  void UpdateUsage(const Resource& resource, int sign);
  void AddToCount(const Counter& counter, int64_t amount);

  std::array<HashedIndex, kHashedIndexCount> hashed_indexes_;
  std::array<absl::btree_set<Entry>, static_cast<size_t>(Index::kCount) - kHashedIndexCount> ordered_indexes_;
  absl::flat_hash_map<Counter, int64_t> counts_;
  AddressAllocations allocations_;
};

}  // namespace epochwall::api
