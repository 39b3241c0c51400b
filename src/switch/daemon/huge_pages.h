// Puts the program's code and the start of its heap on huge pages.
//
// A switch that shares its core wakes with an empty TLB, and in a virtual machine each miss walks two page tables. See
// journal/switch-cost.md.
#pragma once

namespace epochwall::vswitch {

// Makes the main thread's next allocations fill aligned huge pages. Call it once, before the first long-lived one.
void AlignHeap();

// Takes milliseconds, or longer if the kernel has to compact memory. It needs Linux 6.1, and does nothing if
// transparent huge pages are disabled. malloc_trim splits the heap's again.
void CollapseHugePages();

}  // namespace epochwall::vswitch
