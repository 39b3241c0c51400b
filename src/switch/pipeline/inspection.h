// Read-only answers about connections, computed by the functions that forwarding uses.
#pragma once

#include "switch/pipeline/dispatcher.h"
#include "switch/pipeline/scan_cursor.h"

namespace epochwall::datapath {

// Nothing if the slot has no entry of `port`, or the next packet would find the entry ended.
std::optional<ConnectionView> DescribeConnection(const Core& core, const LocalPort& port, Slot slot);

// As Datapath::ScanConnections, but holds no lock during `visit`, so the slot may be free by then.
ScanCursor ScanSlots(Dispatcher& dispatcher, TenantId tenant, ScanCursor cursor, uint32_t slot_count,
                     absl::FunctionRef<void(LocalPort&, Slot)> visit);

}  // namespace epochwall::datapath
