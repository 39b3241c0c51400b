#include "protocol/lease/lease_set.h"

#include <algorithm>
#include <span>

#include "protocol/lease/timings.h"

namespace epochwall::lease {

void LeaseSet::Add(Instant now, Lease lease, Grantor grantor) {
  lease.epoch = std::max(lease.epoch, min_epoch_);
  all_.Add(now, lease);
  if (grantor == Grantor::kRelay) from_relays_.Add(now, lease);
}

std::optional<Grant> LeaseSet::FindGrant(Instant now, Epoch applied_epoch) const {
  const Lease best = all_.FindBest(applied_epoch);
  if (best.expiry <= now) return std::nullopt;
  return Grant{best.epoch, best.expiry - now};
}

bool LeaseSet::NeedsPeerLease(Instant now, Epoch applied_epoch) const {
  // Peer leases do not count: each is already older than its grantor's, so they must be renewed at every interval.
  return from_relays_.FindBest(applied_epoch).expiry <= now + kPeerRequestRemaining;
}

void LeaseSet::Frontier::Add(Instant now, Lease lease) {
  if (lease.expiry <= std::max(now, FindBest(lease.epoch).expiry)) return;
  const auto is_obsolete = [&](const Lease& held) {
    return held.expiry <= now || (held.epoch >= lease.epoch && held.expiry <= lease.expiry);
  };
  count_ = std::remove_if(leases_.begin(), leases_.begin() + count_, is_obsolete) - leases_.begin();
  if (count_ == leases_.size()) DropLeastUseful();
  size_t index = count_++;
  for (; index > 0 && leases_[index - 1].epoch > lease.epoch; --index) leases_[index] = leases_[index - 1];
  leases_[index] = lease;
}

Lease LeaseSet::Frontier::FindFloor(Instant now) const {
  for (const Lease& lease : std::span(leases_).first(count_)) {
    if (lease.expiry > now) return lease;
  }
  return {};
}

// Drops the lease that adds the least time to its predecessor. The oldest and the newest stay.
void LeaseSet::Frontier::DropLeastUseful() {
  const auto get_gain = [&](size_t index) { return leases_[index].expiry - leases_[index - 1].expiry; };
  size_t dropped = 1;
  for (size_t index = 2; index + 1 < count_; ++index) {
    if (get_gain(index) < get_gain(dropped)) dropped = index;
  }
  std::shift_left(leases_.begin() + dropped, leases_.begin() + count_--, 1);
}

}  // namespace epochwall::lease
