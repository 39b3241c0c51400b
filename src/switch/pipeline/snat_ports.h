// The SNAT ports of a port's connections. A port is unique only together with the destination, so a block serves as
// many connections to each destination as it has ports.
//
// The entries are the only record of a translation. The index from public tuples is private to the process, is filled
// from the table after a start or a restore, and is checked against the entry at each use.
//
// A translation never changes, and no replica may hold two for one public tuple. So a port is chosen only after the
// whole restore, and only once every holder has deleted the connection that last used it.
#pragma once

#include "switch/pipeline/core.h"

namespace epochwall::datapath {

// Of one connection.
struct PublicEnd {
  static PublicEnd FromEntry(const Entry& entry) { return {entry.remote_port, entry.GetPublicL4Port()}; }
  bool operator==(const PublicEnd&) const = default;

  PortId assignment{};
  uint16_t l4_port = 0;  // 0 unless the assignment is a block.
};

// For the next slice of the scan that fills the index.
inline constexpr PacketDisposition kSnatIndexWait{
    .reason = DropReason::kRestoreTimeout, .timeout = kMaxWait, .retry_interval = 10us};

// The local VM's port for a packet that was sent to `end`. `key` has any local port. The result may be
// missing only for now, unless the index is complete.
std::optional<uint16_t> FindPrivatePort(Context& context, LocalPort& port, PublicEnd end, conntrack::Key key);

// Chooses `end` for a new connection with `key`, from the blocks of its source address. The caller then creates its
// entry.
PacketDisposition AllocateSnatPort(Core& core, LocalPort& port, const conntrack::Key& key, PublicEnd& end);

}  // namespace epochwall::datapath
