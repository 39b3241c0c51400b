// The eBPF program that selects the queue of a TUN device for each packet that the VM sends.
//
// The kernel's own selection reorders a flow: it moves it to the queue that last wrote a reply, and hashes fragments
// differently from whole datagrams. This one hashes the destination address, and for TCP, which avoids fragmentation,
// the L4 ports too.
//
// A full queue drops blindly, so the external device confines a flood at one address. Half of its queues take TCP
// segments with the ACK flag, and an address uses four of those. All else goes to one of the other half, by address.
#pragma once

#include "common/files.h"

namespace epochwall::attach {

// Not open if the kernel refuses it, as it does in a container without CAP_BPF.
FileDescriptor LoadQueueSteeringProgram(bool is_external);

}  // namespace epochwall::attach
