// Fetches all the records of one mirror, or those of one port in another switch's table.
//
// The slots are divided into ranges, and each range is a stop-and-wait cursor of its own. That gives a window of
// requests with no state at the server, and a loss delays one range only.
#pragma once

#include <deque>
#include <vector>

#include "switch/conntrack/entry.h"
#include "switch/conntrack/state_file.h"
#include "switch/pipeline/context.h"

namespace epochwall::datapath {

// The pause before a request is repeated, which doubles from 25 ms to 400 ms.
inline Duration GetRetryDelay(int attempt_count) { return 25ms * (1 << std::clamp(attempt_count - 2, 0, 4)); }

// In the inventory of a port: the fetch must be repeated.
inline constexpr uint32_t kMoreEntriesMayFollow = 1;

struct TransferSource {
  Endpoint peer;
  uint64_t stream = 0;  // A mirror, or
  PortId port{};        // a port's entries.
  conntrack::Slot slot_limit = 0;
  conntrack::CopyDate date;  // Of a mirror.
};

class Transfer {
 public:
  // Two mirrors of one table are fetched from opposite ends, so the table is complete when they meet.
  Transfer(Context& context, const TransferSource& source, bool is_descending);

  // The server has sent the records from `begin` up to `next`.
  void Advance(conntrack::Slot begin, conntrack::Slot next);
  void Tick();
  Instant GetNextDeadline() const;

  bool IsComplete() const { return active_.empty() && pending_.empty(); }
  bool HasFailed() const;
  const TransferSource& source() const { return source_; }
  uint64_t id() const { return id_; }

 private:
  struct Range {
    conntrack::Slot begin = 0;
    conntrack::Slot end = 0;
    int attempt_count = 0;
    Instant retry_time;
  };

  void StartRanges();
  void Request(Range& range);

  Context& context_;
  TransferSource source_;
  uint64_t id_;
  std::deque<Range> pending_;
  std::vector<Range> active_;
};

}  // namespace epochwall::datapath
