// Follows which ends retain an entry, and checks that copies appear and vanish only as the specification allows.
//
// An end retains an entry until it expires, a new handshake replaces it, or every listed copy is wiped or delisted
// unread. A deferred holder's TCP copy is listed only while the table that deferred it lasts, and has had no entry of
// its own. The checks are:
//
//   retention  A table deletes an entry only after its idle timeout or for a handshake in the opposite direction. A
//              listed replica deletes a copy only after its table did. A delisting removes the last copy only from a
//              holder that had an outage. No entry is created while the end retains another.
//   recording  A delivered SYN-ACK or first datagram has left an entry, and a reply has confirmed the opener's.
//   invariant  Every listed copy has the orientation that its end last recorded, and that is what the end's VM did.
//   P1         A host that is cut off from the relays creates no entry.
#pragma once

#include "copy_scanner.h"

namespace epochwall::simulator {

class RetentionTracker {
 public:
  explicit RetentionTracker(const OracleContext& context) : context_(context) {}

  void ScanSwitch(const SwitchNode& node);
  void ObserveSend(const SentPacket& sent) { ++unused_datagram_counts_[{sent.flow, sent.port}]; }
  void CheckDelivery(const SentPacket& sent, const Connection& connection, const SwitchNode& node,
                     bool may_lack_syn_entry) const;
  void HandleWipe(const SwitchNode& node);
  // Returns the delisted holders that had the last copies of an entry.
  SwitchSet HandlePlacementChange(PortId port, const PortPlacement& previous);

 private:
  void HandleCopyChange(Connection& connection, Side side, size_t host, const std::optional<Copy>& copy,
                        bool has_left_pin = false);
  void RecordEntry(Connection& connection, Side side, size_t host, bool is_restored);
  void CheckDeletion(const Connection& connection, Side side, size_t host) const;
  void CheckInvariant(const Connection& connection, Side side) const;
  void UpdateListedCopies(Connection& connection, Side side);
  void UpdatePortCopies(PortId port);
  // Whether the port's table can tell which of the deferred holder's TCP entries are outdated.
  bool AreOverridesKnown(PortId port, size_t holder) const;
  bool MayBeOverridden(const Connection& connection, Side side, const PortPlacement& placement, size_t holder) const;
  // Of the table of the port's current binding, or 0.
  uint64_t GetWriter(PortId port) const;
  void UpdateDatagramFlow(Connection& connection);
  void EndRetention(Connection& connection, Side side);
  bool MayExpire(const Connection& connection, const TrackedCopy& copy) const;
  Duration GetMinTimeout(const Connection& connection, const TrackedCopy& copy) const;
  bool HasPlausibleReset(const Connection& connection) const;
  bool HasDeletedPort(const Connection& connection) const;

  const OracleContext& context_;
  std::array<CopyScanner, kSwitchCount> scanners_;
  std::map<PortId, std::pair<Epoch, uint64_t>> writers_;  // The binding and the writer of each port's last table.
  std::array<Epoch, kSwitchCount> start_epochs_{};        // 0 after a wipe.
  // By flow and port: the packets that the VM sent, less the IDs that they created.
  absl::flat_hash_map<std::pair<size_t, PortId>, int> unused_datagram_counts_;
};

}  // namespace epochwall::simulator
