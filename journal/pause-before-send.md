# A pause between the delivery gate and the system call

## Problem

The delivery gate reads the clock, and the packet leaves some microseconds later. A switch that is stopped in between
(SIGSTOP, a cgroup freeze, a debugger) would deliver the batch whenever it wakes, long after a deny's deadline.

## Options

| Option | Result |
| --- | --- |
| Read the clock again just before `sendmmsg` | Narrows the window but cannot close it: see the measurement below. |
| Replace the socket with `dup2` in a signal handler | Not built. Every TUN port has its own descriptor, and the socket would need restoring. |
| `mprotect` the output buffers in the handler | Not built. The switch's own code would fault on them too. |
| Null the pending iovecs in the handler | Chosen. `sendmmsg` and `writev` then fail with `EFAULT`, and one mechanism covers both. |

The order matters: publish the iovecs, arm the timer, read the clock, call the kernel. A timer set in the past is not
certain to fire before the next system call, so the clock check stays. The timer is rearmed only when the deadline
changes, which is when a lease does, so a batch costs one clock read and no system call.

Keeping an earlier timer armed and voiding whenever it fires would save those few calls a second, but would drop batches
whose own lease is still good. The handler therefore reads the clock too.

## Measurement

Random SIGSTOPs rarely land in a window of a few dozen instructions, so a passing test would say little.
`delivery_guard_test.cc` enumerates instead. It forks one sender for each instruction from just before the guarded flush
to the process's exit, single-steps each to its instruction under ptrace, lets every lease expire, and resumes them all.

| Variant | Pauses | Packets delivered after the deadline |
| --- | --- | --- |
| clock check only (the signal ignored) | 487 | 62 |
| clock check and signal | 487 | 0 |

The test took 41 s until tracer and tracee were pinned to one CPU, and 12 s afterwards: most of a step was a wake-up
across virtual CPUs. Under a sanitizer the path has thousands of instructions and the cost is quadratic, so it is skipped.

`tests/e2e/test_switch_pause.py` does the same to the real daemon at the worst instruction. A preloaded `sendmmsg` raises
SIGSTOP when it sees a marked packet; the test then deletes the rule, waits for enforcement and resumes the switch.

## What remains

Once the system call has begun, nothing in user space can recall it. It does not block, and a stop takes effect only
after it returns, but the kernel can preempt it or the hypervisor can suspend the whole machine. A lease ends 200 ms
before the promise's deadline, and that margin is all that covers such a delay. The VMs of a suspended machine are
suspended too, so for them this is the same as a packet that waited in their own receive queue.

## Judging voided frames again

A batch takes the earliest deadline of its frames, and at first all of them were lost with it. That broke P2: a cut-off host's same-host frames
end with its relay's lease, while those from healthy hosts continue under a peer's. The preloaded `sendmmsg` reproduces it. With one frame of each kind in
the batch and the switch resumed 1.95 s after the cut, `66ecf24` voided both.

Each voided frame now goes through the gate again with its own epoch, and is sent if any lease still covers it. The same experiment delivers the remote
frame, and counts the other as `lease_expired`. A system call for each deadline would also work, but would cost every batch for an event that is rare.
