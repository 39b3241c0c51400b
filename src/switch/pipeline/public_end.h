#pragma once

#include "protocol/policy/assignment_table.h"
#include "switch/pipeline/reports.h"

namespace epochwall::datapath {

// Nothing if `assignment` is null.
inline std::optional<PublicEndView> DescribePublicEnd(const policy::Assignment* assignment,
                                                      const IpAddress& private_address, uint16_t l4_port) {
  if (assignment == nullptr) return std::nullopt;
  return PublicEndView{assignment->IsTranslated() ? assignment->public_address : private_address, l4_port};
}

}  // namespace epochwall::datapath
