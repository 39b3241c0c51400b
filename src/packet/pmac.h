// PMAC with AES-128 (Black and Rogaway, 2002): a deterministic MAC whose blocks are encrypted independently, so one
// short packet keeps the AES units full. It needs no nonce, hence no state that a restart could lose.
// See journal/tunnel-tag.md.
#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>
#include <vector>

#include "packet/bytes.h"

namespace epochwall::packet {

class Pmac {
 public:
  using Block = std::array<uint8_t, 16>;
  // All give the same tag.
  enum class Implementation : uint8_t { kOpenSsl, kAesNi, kVaes512 };

  static constexpr size_t kMaxMessageSize = 1536;

  // Those that this CPU runs, fastest last.
  static std::vector<Implementation> ListImplementations();

  explicit Pmac(const Block& key, Implementation implementation = ListImplementations().back());

  // The first 8 bytes of the tag, in memory order. `message` has at most kMaxMessageSize bytes.
  uint64_t ComputeTag(ByteSpan message) const { return compute_(*schedule_, message); }

  struct Schedule;

 private:
  std::shared_ptr<Schedule> schedule_;
  uint64_t (*compute_)(const Schedule&, ByteSpan) = nullptr;
};

}  // namespace epochwall::packet
