// Compiles changed resources into the deltas that switches enforce. A change that no switch needs yields none.
#pragma once

#include <array>
#include <map>
#include <utility>
#include <vector>

#include "control/api/store/row_store.h"

namespace epochwall::api {

class DeltaBuilder {
 public:
  void Add(const proto::ResourceChange& change);
  void AddRelays(const proto::RelaySet& relays);
  void AddClusterVersion(uint32_t version);
  // Whatever is referenced comes before its first reference and is deleted after its last, within and across scopes.
  std::vector<proto::ScopeDelta> Finish();

 private:
  enum Phase { kPutGroups, kDeletions, kPuts, kDeleteGroups, kPhaseCount };
  enum class ScopeOrder { kCluster, kSharedGroup, kTenant, kRemovedSharedGroup };
  struct PendingScope {
    std::array<std::vector<proto::Change>, kPhaseCount> phases;
    bool is_removed = false;
  };

  void AddProject(const proto::ResourceChange& change);
  void AddAssignments(const proto::ResourceChange& change);
  void AddPublicPrefixes(const proto::ResourceChange& change);
  void AddAddressGroup(const proto::ResourceChange& change);
  PendingScope& GetScope(const Resource& resource);
  proto::Change& AddChange(const Resource& resource, Phase phase);

  std::map<std::pair<ScopeOrder, uint64_t>, PendingScope> scopes_;
};

// One SNAPSHOT delta for each scope.
std::vector<proto::ScopeDelta> BuildSnapshots(const RowStore& store);

}  // namespace epochwall::api
