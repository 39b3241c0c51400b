// Loads the small eBPF programs that a device's holder attaches.
#pragma once

#include <linux/bpf.h>

#include <span>

#include "common/files.h"

namespace epochwall::attach {

// Not open if the kernel refuses the program, as it does in a container without CAP_BPF.
FileDescriptor LoadBpfProgram(bpf_prog_type type, std::span<const bpf_insn> instructions);
// Runs `program` before the device's `tc` filters, until the result is closed. That is not open before Linux 6.6.
FileDescriptor AttachTcxProgram(const FileDescriptor& program, uint32_t device_index);

}  // namespace epochwall::attach
