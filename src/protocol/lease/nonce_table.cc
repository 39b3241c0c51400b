#include "protocol/lease/nonce_table.h"

#include <algorithm>

#include "protocol/lease/timings.h"

namespace epochwall::lease {

uint64_t NonceTable::Issue(Instant now) {
  const size_t index = issued_count_++ % kCapacity;
  const uint64_t nonce = (random_() | 1) * kCapacity + index;
  requests_[index] = {nonce, now};
  return nonce;
}

std::optional<Lease> NonceTable::Redeem(Instant now, uint64_t nonce, Grant grant) {
  Request& request = requests_[nonce % kCapacity];
  if (nonce == 0 || request.nonce != nonce) return std::nullopt;
  request.nonce = 0;
  const Duration remaining = std::clamp(grant.remaining, Duration::zero(), kLeaseDuration);
  // The grantor's clock may be fast while this one is slow.
  const Instant expiry = request.issued_at + remaining - 2 * remaining / kDriftDivisor;
  if (expiry <= now) return std::nullopt;
  return Lease{grant.epoch, expiry};
}

}  // namespace epochwall::lease
