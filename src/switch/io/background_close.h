#pragma once

#include <vector>

#include "common/files.h"

namespace epochwall::vswitch {

// Closes `descriptors` on another thread. The last close of a packet socket or a TUN device sleeps for RCU grace
// periods, which take tens of milliseconds.
void CloseInBackground(std::vector<FileDescriptor> descriptors);

}  // namespace epochwall::vswitch
