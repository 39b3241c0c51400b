// An entry in transit or in a backup. It has no verdict: whoever installs it evaluates the policy again.
#pragma once

#include <optional>

#include "switch/conntrack/table.h"
#include "switch/packet/bytes.h"

namespace epochwall::conntrack {

struct Record {
  static constexpr size_t kIpv4Size = 46;
  static constexpr size_t kMaxSize = kIpv4Size + sizeof(Ipv6Words);

  static Record FromTable(const Table& table, Slot slot);
  // Invalidates `reader` if the record is truncated.
  static Record Read(packet::Reader& reader);
  // The encoding of the next record, without decoding it.
  static packet::ByteSpan ReadEncoded(packet::Reader& reader);
  void Write(packet::Writer& writer) const;

  bool operator==(const Record&) const = default;

  Key key;
  PortId remote_port{};
  uint16_t flags = 0;  // Entry::Flag.
  uint64_t origin = 0;
  Epoch admission_epoch = 0;
};

}  // namespace epochwall::conntrack
