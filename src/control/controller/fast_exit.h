// Linux frees a dead process's memory before it closes its sockets, which are how the standbys and the clients learn of
// the death. With 80,000 ports that takes most of a failover: journal/controller-failover.md.
#pragma once

namespace epochwall::controller {

// Starts a child process that shares this one's memory and exits after it, so that the child's exit frees the memory.
// Call this before opening any socket, because the child inherits the descriptors. A failure costs only time.
void DeferMemoryRelease();

}  // namespace epochwall::controller
