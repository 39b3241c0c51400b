// The eBPF program that sees a guest's frame after the packet sockets, and before the device's `tc` filter.
//
// It marks each frame as for another machine, which this machine's stack discards. Neither `nft` nor `tc` removes it,
// so it also holds when both have just lost their filters. It drops nothing, because the flow cache runs after it.
//
// A packet socket cannot describe UDP fragmentation offload. The program therefore sends such an IPv4 datagram through
// the device again as a plain one, which the switch fragments. The kernel permits that for up to about 16,000 bytes.
#pragma once

#include "common/files.h"

namespace epochwall::attach {

// The program runs until the result is closed. That is not open before Linux 6.6, or without CAP_BPF.
FileDescriptor AttachIngressProgram(uint32_t device_index);

}  // namespace epochwall::attach
