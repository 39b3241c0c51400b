// Which switches should hold a host's replicas. Rendezvous hashing: adding or removing a host moves only the replicas
// that it gains or held.
#pragma once

#include <span>
#include <vector>

#include "protocol/policy/model.h"

namespace epochwall::replica {

inline constexpr size_t kHolderCount = 3;
// A switch's table has room for the replicas of this many hosts.
inline constexpr size_t kMaxOwnerCount = 3 * kHolderCount;

// Offers hosts one at a time, each the best addition to those that have been accepted.
//
// Holders are spread evenly over the zones, including the owner's, so that with three zones the loss of any leaves two.
// Within a zone they avoid each other's racks and machines, and the owner's.
class HolderSelector {
 public:
  // Of equally good `hosts`, the earliest is offered first.
  HolderSelector(const policy::Host& owner, std::span<const policy::Host* const> hosts);

  bool empty() const { return candidates_.empty(); }
  HostNumber TakeBestHost();
  // Counts the host that was taken last as a holder.
  void AcceptHost();

 private:
  // Hashes of the names.
  struct Domains {
    explicit Domains(const policy::Host& host);

    size_t zone = 0;
    size_t rack = 0;
    size_t machine = 0;
  };
  // The holders in each of a host's domains, in order of importance.
  struct Cost {
    auto operator<=>(const Cost&) const = default;

    int zone_count = 0;
    bool is_in_owners_zone = false;
    int rack_count = 0;  // Includes the owner.
    bool is_on_owners_machine = false;
    int machine_count = 0;
  };
  struct Candidate {
    HostNumber number{};
    Domains domains;
    Cost cost;
  };

  std::vector<Candidate> candidates_;
  Domains taken_domains_;
};

// The hosts from which `owner` chooses its holders, best first. Draining hosts are left out. If a zone, rack or machine
// is too small for its share of the replicas, each of its hosts is a candidate for only kMaxOwnerCount owners, and for
// those that could not otherwise survive the loss of their zone.
std::vector<HostNumber> RankHolders(const policy::Host& owner, std::vector<const policy::Host*> hosts);

}  // namespace epochwall::replica
