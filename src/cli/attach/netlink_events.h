// The kernel's notifications of network changes, for callers that only need to know that something has changed.
#pragma once

#include "common/files.h"

namespace epochwall::attach {

// Returns a non-blocking socket.
FileDescriptor SubscribeToEvents(int netlink_protocol, int group);
// Returns whether there were any.
bool DiscardEvents(const FileDescriptor& socket);

}  // namespace epochwall::attach
