// Read-only answers about connections, computed by the functions that forwarding uses.
#pragma once

#include "switch/pipeline/core.h"

namespace epochwall::datapath {

// Nothing if the slot is free, its port is not bound here, or the next packet would find the entry ended.
std::optional<ConnectionView> DescribeConnection(const Core& core, Slot slot);

// As Datapath::ScanConnections.
uint32_t ScanSlots(const Core& core, TenantId tenant, uint32_t cursor, uint32_t slot_count,
                   absl::FunctionRef<void(LocalPort&, Slot, const ConnectionView&)> visit);

TraceResult TracePacket(const Core& core, Instant now, PortId source_port, const packet::Tuple& tuple);

}  // namespace epochwall::datapath
