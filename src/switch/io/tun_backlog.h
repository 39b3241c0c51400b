// Passes the messages that wait in SlowTunWriters to the switch's next process, which judges each again before its
// write.
#pragma once

#include <string>

#include "switch/io/slow_tun_writers.h"

namespace epochwall::vswitch {

// For a copy during which no process reads the sockets, which must not overflow. It takes about 10 ms for each MB.
inline constexpr size_t kMaxBlockingBacklogSize = size_t{8} << 20;
// For a copy beside a successor that forwards. A larger one could outlast the handover's timeout.
inline constexpr size_t kMaxBackgroundBacklogSize = size_t{256} << 20;

// Returns a serialized proto::TunBacklog. `writers` must be suspended, and keeps the messages in case it is resumed.
std::string ExportTunBacklog(const SlowTunWriters& writers, PacketProcessor& processor, size_t max_size);
// Must precede the attachment of the devices.
void ImportTunBacklog(const std::string& bytes, SlowTunWriters& writers);

}  // namespace epochwall::vswitch
