// The announced locations whose bindings this switch has not applied.
//
// They are kept with the table, because RedirectOrder cannot order a sender that may return to an earlier binding.
// One page stays allocated, because entries may fill the storage.
#pragma once

#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/ip_address.h"
#include "switch/conntrack/page_store.h"

namespace epochwall::datapath {

struct PortLocation {
  Epoch binding = 0;
  Endpoint peer;
};

class LearnedLocations {
 public:
  explicit LearnedLocations(conntrack::PageStore& pages);

  // `known`, or an announced location that is newer.
  PortLocation ResolveLocation(PortId port, PortLocation known) const {
    if (locations_.empty()) [[likely]]
      return known;
    const auto found = locations_.find(port);
    return found != locations_.end() && found->second.location.binding > known.binding ? found->second.location : known;
  }
  // Whether ResolveLocation returns a location that only this process has.
  bool HasUnsavedLocation(PortId port, Epoch known_binding) const {
    if (locations_.empty()) [[likely]]
      return false;
    const auto found = locations_.find(port);
    return found != locations_.end() && found->second.location.binding > known_binding && found->second.row == nullptr;
  }
  // Ignores a location with an earlier binding. If no row can be allocated, only this process has the location.
  void PutLocation(PortId port, PortLocation location);
  void EraseLocations(Epoch max_binding);
  bool IsEmpty() const { return locations_.empty(); }

 private:
  struct Row {
    PortId port{};  // 0 if the row is free or being written.
    PortLocation location;
  };
  struct LearnedLocation {
    PortLocation location;
    Row* row = nullptr;
  };

  void AttachPage(conntrack::PageNumber page);
  // Returns false if the storage is full.
  bool AddPage();
  // Returns null if the storage is full.
  Row* AllocateRow();

  absl::flat_hash_map<PortId, LearnedLocation> locations_;
  conntrack::PageStore& pages_;
  std::vector<conntrack::PageNumber> page_numbers_;
  std::vector<Row*> free_rows_;
};

}  // namespace epochwall::datapath
