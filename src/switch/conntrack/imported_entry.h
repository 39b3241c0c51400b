#pragma once

#include "common/ids.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::conntrack {

// One end of a connection, read from the state file of release 0.1.
struct ImportedEntry {
  PortId port{};
  packet::Tuple tuple;  // As the VM of `port` sends it.
  PortId remote_port{};
  bool is_initiator = false;  // The VM of `port` opened the connection.
  bool is_confirmed = false;
  bool is_closed = false;
  Epoch admission_epoch = 0;
  Epoch file_epoch = 0;  // The file's writer had applied this epoch, so the file is stale for any later binding.

  bool operator==(const ImportedEntry&) const = default;
};

}  // namespace epochwall::conntrack
