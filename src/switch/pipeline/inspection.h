// Read-only answers about connections, computed by the functions that forwarding uses.
#pragma once

#include "switch/pipeline/core.h"

namespace epochwall::datapath {

// Nothing if the slot has no entry of `port`, or the next packet would find the entry ended.
std::optional<ConnectionView> DescribeConnection(const Core& core, const LocalPort& port, Slot slot);

// As Datapath::ScanConnections, but takes no lock, and so also visits slots that are free.
uint32_t ScanSlots(const SharedState& shared, TenantId tenant, uint32_t cursor, uint32_t slot_count,
                   absl::FunctionRef<void(LocalPort&, Slot)> visit);

}  // namespace epochwall::datapath
