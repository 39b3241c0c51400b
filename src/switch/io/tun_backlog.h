// Passes the messages that wait in SlowTunWriters to the switch's next process, which judges each again before its
// write.
#pragma once

#include <string>

#include "switch/io/slow_tun_writers.h"

namespace epochwall::vswitch {

// Returns a serialized proto::TunBacklog. `writers` must be suspended, and keeps the messages in case it is resumed.
std::string ExportTunBacklog(const SlowTunWriters& writers, PacketProcessor& processor);
// Must precede the attachment of the devices.
void ImportTunBacklog(const std::string& bytes, SlowTunWriters& writers);

}  // namespace epochwall::vswitch
