// Keeps new background writes from starving the operator's writes that wait for locks. Such a write may need the locks
// of many projects at once, and holds none while it waits.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "control/api/store/caller.h"
#include "control/api/store/database.h"

namespace epochwall::sequencer {

// Writes are named by their `sequence` in the order of arrival.
class LockReservations {
 public:
  struct Reservation {
    std::vector<api::LockId> locks;
    // A write finds its locks one conflict at a time, and nothing tells beforehand who will share one of them.
    bool covers_all_locks = false;
  };

  void Reserve(uint64_t sequence, Reservation reservation) { reservations_[sequence] = std::move(reservation); }
  // Returns whether the write had a reservation.
  bool Release(uint64_t sequence) { return reservations_.erase(sequence) != 0; }

  // Whether a background write of `tenant` that begins by taking `locks` must wait.
  bool IsBlocked(TenantId tenant, uint64_t sequence, const std::vector<api::LockId>& locks) const {
    const bool is_operator = tenant == api::kOperatorTenant;
    const auto is_needed = [&](api::LockId lock) {
      return (!is_operator && lock == ToNumber(tenant)) || std::ranges::find(locks, lock) != locks.end();
    };
    // The operator's writes wait only for older ones, so never for each other.
    const auto end = is_operator ? reservations_.lower_bound(sequence) : reservations_.end();
    return std::any_of(reservations_.begin(), end, [&](const auto& entry) {
      return entry.second.covers_all_locks || std::ranges::any_of(entry.second.locks, is_needed);
    });
  }

 private:
  std::map<uint64_t, Reservation> reservations_;
};

}  // namespace epochwall::sequencer
