// PMAC with AES-128 (Black and Rogaway, 2002): a deterministic MAC whose blocks are encrypted independently, so one
// short packet keeps the AES units full. It needs no nonce, hence no state that a restart could lose.
// See journal/tunnel-tag.md.
#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>
#include <vector>

#include "common/prefetch_list.h"
#include "switch/packet/bytes.h"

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

  // Each message has at most kMaxMessageSize bytes. A tag ends in an encryption that waits for all of its message, so a
  // batch does those together.
  void ComputeTags(std::span<const ByteSpan> messages, Block* tags) const { compute_(*schedule_, messages, tags); }
  Block ComputeTag(ByteSpan message) const {
    Block tag;
    ComputeTags({&message, 1}, &tag);
    return tag;
  }

  struct Schedule;
  void ListHotMemory(PrefetchList& list) const;

 private:
  std::shared_ptr<Schedule> schedule_;
  void (*compute_)(const Schedule&, std::span<const ByteSpan>, Block*) = nullptr;
};

}  // namespace epochwall::packet
