// The leases that a node holds, and the two gates that they open.
//
// A lease (epoch, expiry) means "verdicts of this epoch or newer may be acted on until this local time". A lower epoch
// and a later expiry are both better, so only the leases that no other beats on both counts are kept. Sorted by epoch,
// they are sorted by expiry too, and a gate is a scan from the newest that nearly always stops at the first.
// Dropping a lease is always safe, so the set has a fixed size and is trivially copyable.
#pragma once

#include <array>
#include <cstddef>
#include <limits>
#include <optional>

#include "common/clock.h"
#include "common/ids.h"
#include "common/prefetch_list.h"

namespace epochwall::lease {

inline constexpr Epoch kInfiniteEpoch = std::numeric_limits<Epoch>::max();

struct Lease {
  Epoch epoch = kInfiniteEpoch;
  Instant expiry = Instant::min();

  bool operator==(const Lease&) const = default;
};

// A lease in transit. The requester turns it back into a Lease with NonceTable::Redeem.
struct Grant {
  Epoch epoch = 0;
  Duration remaining{};
};

// Only a relay's lease opens the admission gate.
enum class Grantor { kRelay, kPeer };

class LeaseSet {
 public:
  void Add(Instant now, Lease lease, Grantor grantor);
  // No lease that is added from now on covers a verdict older than `epoch`.
  void SetMinEpoch(Epoch epoch) { min_epoch_ = epoch; }

  // The delivery gate: a verdict of `effective_epoch` may be acted on strictly before the returned time, which is
  // Instant::min() without a lease. A pending batch must be voided at that time.
  Instant GetDeliveryExpiry(Epoch effective_epoch) const { return all_.FindBest(effective_epoch).expiry; }
  // The unexpired lease with the lowest epoch, or a default Lease, whose epoch is infinite.
  Lease GetFloor(Instant now) const { return all_.FindFloor(now); }
  // The admission gate.
  bool CanAdmit(Instant now, Epoch applied_epoch) const { return from_relays_.FindBest(applied_epoch).expiry > now; }

  // The longest unexpired lease that `applied_epoch` satisfies.
  std::optional<Grant> FindGrant(Instant now, Epoch applied_epoch) const;
  // True when it is time to ask peer switches as well as the relay.
  bool NeedsPeerLease(Instant now, Epoch applied_epoch) const;
  void ListHotMemory(PrefetchList& list) const { list.AddObjects(all_); }

 private:
  class Frontier {
   public:
    void Add(Instant now, Lease lease);
    Lease FindFloor(Instant now) const;
    Lease FindBest(Epoch epoch) const {
      for (size_t index = count_; index > 0; --index) {
        if (leases_[index - 1].epoch <= epoch) return leases_[index - 1];
      }
      return {};
    }

   private:
    void DropLeastUseful();

    std::array<Lease, 24> leases_;  // A relay makes 18 quorum leases in one lease duration.
    size_t count_ = 0;
  };

  Frontier all_;
  Frontier from_relays_;
  Epoch min_epoch_ = 0;
};

}  // namespace epochwall::lease
