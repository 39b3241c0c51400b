#pragma once

#include "common/metrics.h"
#include "switch/core/switch_core.h"
#include "switch/io/packet_io.h"

namespace epochwall::vswitch {

void WriteSwitchMetrics(Instant now, const SwitchCore& core, const PacketIo& io, MetricsWriter& writer);

}  // namespace epochwall::vswitch
