#pragma once

#include "common/metrics.h"
#include "switch/io/packet_io.h"
#include "switch/switch_core.h"

namespace epochwall::vswitch {

void WriteSwitchMetrics(Instant now, const SwitchCore& core, const PacketIo& io, MetricsWriter& writer);

}  // namespace epochwall::vswitch
