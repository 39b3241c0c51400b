// What the oracle knows of each connection's two ends.
#pragma once

#include "placement_log.h"
#include "tests/simulator/vms.h"

namespace epochwall::simulator {

// A timer lasts at least this fraction of its duration in real time.
inline constexpr double kSlowestClockRate = 0.999;
inline constexpr Duration kMaxHoldTime = 2s;

// One switch's copy of an end's entry.
struct Copy {
  bool operator==(const Copy&) const = default;

  Epoch binding = 0;  // Nonzero in a table, zero in a replica.
  Epoch listing = 0;
  uint32_t id = 0;  // The opener's random ID; 0 for TCP.
  bool is_confirmed = false;
  bool is_opener = false;  // Only checked against what the VMs did. No expected verdict depends on it.
};

struct TrackedCopy : Copy {
  bool IsTable() const { return binding != 0; }

  RealTime created_at{};
  uint64_t step_number = 0;  // Of its switch, at the last change.
  // Of the packets that this table has seen.
  RealTime active_at{};
  bool is_replied = false;
  bool has_delivered = false;
  bool has_delivered_locally = false;
  Openers syn_ack_openers = 0;
};

// A table's deletion of an entry.
struct Deletion : Copy {
  RealTime time{};
  bool is_expiry = false;            // The entry had been idle for its timeout.
  std::pair<size_t, uint64_t> step;  // The switch's index and its step number.
};

struct End {
  // TCP: the orientation of the last handshake that this end's switches saw, as far as the VMs' packets show it.
  Openers GetHandshakeOpeners() const {
    return (syn_ack_seen_at[0] > syn_ack_passed_at[1] ? GetOpener(0) : 0) |
           (syn_ack_seen_at[1] > syn_ack_passed_at[0] ? GetOpener(1) : 0);
  }

  bool HasTableEntry(size_t host) const { return copies[host] && copies[host]->IsTable(); }
  // Whether the table had its present entry when it queued the packet that `node` is delivering.
  bool HadEntryAtDelivery(const SwitchNode& node) const {
    return HasTableEntry(node.index()) && copies[node.index()]->step_number <= node.delivered_step().number;
  }

  std::array<std::optional<TrackedCopy>, kSwitchCount> copies;
  SwitchSet listed_copies;
  SwitchSet confirmed_copies;  // Of those.
  SwitchSet inherited_copies;  // TCP: at holders that an earlier table deferred, and so unusable without a witness.
  RealTime confirmed_copy_until = RealTime::min();

  bool is_retained = false;
  RealTime retained_since{};
  RealTime ended_at = RealTime::min();  // When an entry last expired, was replaced or lost copies.
  std::vector<Deletion> deletions;      // By any table, also one of a previous binding.
  RealTime changed_at{};                // When a table's copy last changed.
  // Other protocols: the side whose VM's datagram created the entry's ID.
  Openers datagram_opener = 0;
  uint32_t id = 0;
  Openers past_openers = 0;  // Every orientation that the end may ever have recorded.
  bool last_recorded_as_opener = false;

  // By the opener's side: when a switch last got a SYN-ACK, and just before this end's VM took part in the last
  // handshake whose SYN-ACK was delivered.
  std::array<RealTime, 2> syn_ack_seen_at{RealTime::min(), RealTime::min()};
  std::array<RealTime, 2> syn_ack_passed_at{RealTime::min(), RealTime::min()};
  RealTime syn_ack_sent_at = RealTime::min();  // By this end's VM.

  std::vector<size_t> syn_ack_inputs;  // The VM's SYN-ACKs that its switches got.

  uint64_t last_writer = 0;    // Of the last listed table that had an entry.
  Epoch last_table_epoch = 0;  // Of the last placement under which one had.

  // Since `retained_since`.
  SwitchSet confirmed_copy_history;
  bool was_restored = false;
};

// A flow between two particular ports, which index by side.
struct ConnectionKey {
  auto operator<=>(const ConnectionKey&) const = default;

  size_t flow = 0;
  std::array<PortId, 2> ports{};
};

struct Connection : ConnectionKey {
  struct DatagramId {
    Side opener = 0;
    bool is_admitted = false;  // The other end has retained a responder's entry together with it.
  };

  // Other protocols: whether the end's entry belongs to a flow whose first datagram was admitted.
  bool IsInFlow(Side side) const { return ends[side].is_retained && ids.at(ends[side].id).is_admitted; }

  Protocol protocol{};
  std::array<VmAddress, 2> vms;
  std::array<End, 2> ends;
  std::map<uint32_t, DatagramId> ids;
  // Other protocols: the flow's true opener from each time on, or 0 while no flow lasts.
  std::vector<std::pair<RealTime, Openers>> flow_openers{{RealTime::min(), 0}};
};

class Ledger {
 public:
  Ledger(World& world, const Editor& editor, const Vms& vms) : world_(world), editor_(editor), vms_(vms) {}

  Connection& GetConnection(size_t flow, Side side, PortId port, PortId remote_port);
  std::vector<const Connection*> ListConnections(size_t flow, Side side, PortId port) const;
  // The orientations that some enforceable policy allows at `time`.
  Openers GetPossiblyAllowed(const Connection& connection, RealTime time) const;
  // The orientations that every enforceable policy allows throughout `interval`.
  Openers GetSurelyAllowed(const Connection& connection, Interval interval) const;
  void ReportViolation(const std::string& check, const Connection& connection, Side side,
                       std::string_view detail) const;

  std::map<ConnectionKey, Connection>& connections() { return connections_; }

 private:
  World& world_;
  const Editor& editor_;
  const Vms& vms_;
  std::map<ConnectionKey, Connection> connections_;
};

// What every part of the oracle reads.
struct OracleContext {
  World& world;
  const Fleet& fleet;
  const Editor& editor;
  const Vms& vms;
  const PlacementLog& placements;
  Ledger& ledger;
};

}  // namespace epochwall::simulator
