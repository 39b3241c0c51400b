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

  bool operator==(const ImportedEntry&) const = default;
};

}  // namespace epochwall::conntrack
