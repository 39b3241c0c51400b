// Where a scan of the connections continues.
#pragma once

#include <memory>

#include "common/ids.h"

namespace epochwall::datapath {

struct ScanPosition {
  PortId port{};
  uint32_t partition_id = 0;
  uint32_t offset = 0;        // A cursor of Table::Scan.
  std::shared_ptr<void> pin;  // Partition::scan_pin.
};

// Null at the start and at the end.
using ScanCursor = std::shared_ptr<ScanPosition>;

}  // namespace epochwall::datapath
