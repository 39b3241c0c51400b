// The requester's side of a lease transfer. A lease counts from the request, so a slow answer grants nothing extra,
// and a nonce is accepted once, so a replayed answer grants nothing at all.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <random>

#include "protocol/lease/lease_set.h"

namespace epochwall::lease {

class NonceTable {
 public:
  // Only this many of the latest nonces can be redeemed.
  static constexpr size_t kCapacity = 128;

  // `seed` must differ between starts of a process, or an answer to the earlier process could match.
  explicit NonceTable(uint64_t seed) : random_(seed) {}

  // Returns a nonce, never 0, for one request to one grantor.
  uint64_t Issue(Instant now);
  // Returns nothing if `nonce` is unknown or used, or if the lease has already expired.
  std::optional<Lease> Redeem(Instant now, uint64_t nonce, Grant grant);

 private:
  struct Request {
    uint64_t nonce = 0;
    Instant issued_at;
  };

  std::mt19937_64 random_;
  std::array<Request, kCapacity> requests_;  // Indexed by the nonce's low bits.
  uint64_t issued_count_ = 0;
};

}  // namespace epochwall::lease
