// Finds the copies that appear, change and vanish in one switch. This is the oracle's only access to a switch's table.
#pragma once

#include "ledger.h"

namespace epochwall::simulator {

struct CopyChange {
  Connection* connection = nullptr;
  Side side = 0;
  std::optional<Copy> copy;   // Absent if it has vanished.
  bool has_left_pin = false;  // It has vanished, and its key is still pinned.
};

class CopyScanner {
 public:
  // Returns the differences from the last call. A switch that is not running counts as empty.
  std::vector<CopyChange> ScanTable(const OracleContext& context, const SwitchNode& node);
  // Whether the last scan found a pin of that end's key whose admission epoch is at least `epoch`.
  bool HasPinSince(const OracleContext& context, const Connection& connection, Side side, Epoch epoch) const;

 private:
  struct Pin {
    conntrack::Key key;
    Epoch admission_epoch = 0;
  };
  struct Row {
    bool operator==(const Row&) const = default;
    bool IsSameEntry(const Row& other) const { return key == other.key && remote_port == other.remote_port; }

    conntrack::Key key;
    PortId remote_port{};
    Copy copy;
  };

  struct PartitionState {
    std::vector<Row> rows;
    std::vector<Pin> pins;
    // Changes whenever the rows may have: with a restored table's version, and otherwise with any datagram too.
    std::array<uint64_t, 7> summary{};
  };

  void AppendChanges(const OracleContext& context, PortId port, std::vector<CopyChange>& changes);

  std::map<PortId, PartitionState> partitions_;
  // Of one port.
  std::vector<Row> new_rows_;
  std::vector<Pin> new_pins_;
};

}  // namespace epochwall::simulator
