// A connection's traffic at one end. It does not fit the entry's cache line, and most ports do not log their flows. So
// a page of entries gets a page of counters only when one of its connections needs them. They are not replicated.
#pragma once

#include <array>
#include <cstdint>

namespace epochwall::conntrack {

struct TrafficCount {
  bool operator==(const TrafficCount&) const = default;

  uint64_t packet_count = 0;
  uint64_t byte_count = 0;
};

// One cache line.
struct FlowCounters {
  bool operator==(const FlowCounters&) const = default;

  int64_t start_unix_ns = 0;  // 0 if the row is unused.
  TrafficCount sent;          // By the local VM.
  TrafficCount received;
  int64_t last_unix_ns = 0;  // Of the last packet.
  // The rest is the state of datapath::FlowLogger.
  uint64_t known_epoch = 0;  // `is_cut` is the verdict at this epoch.
  uint8_t events = 0;        // The policy::LogEvents that select the connection.
  bool is_cut = false;
  bool is_closed = false;
};
static_assert(sizeof(FlowCounters) == 64);

struct CounterPage {
  std::array<FlowCounters, 127> rows;  // In the order of the entries.
  uint32_t entry_page = 0;
};

}  // namespace epochwall::conntrack
