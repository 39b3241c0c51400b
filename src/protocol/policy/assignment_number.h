// An assignment's number stands for the remote port in entries, replica records and tunnel headers. One bit tells it
// from a port's, so none of those needs a flag, and a switch that lacks the assignment still recognizes it.
#pragma once

#include "common/ids.h"

namespace epochwall::policy {

// The highest bit of a generation's offset that the tunnel header carries. No counter reaches it.
inline constexpr uint64_t kAssignmentBit = uint64_t{1} << 38;

// `number` is from the sequence of all numbers.
constexpr uint64_t MakeAssignmentNumber(uint64_t number) { return number | kAssignmentBit; }
constexpr bool IsAssignment(PortId remote_port) { return (ToNumber(remote_port) & kAssignmentBit) != 0; }

}  // namespace epochwall::policy
