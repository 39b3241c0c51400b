# Continuous integration

## ThreadSanitizer and Debian's gRPC

The first ThreadSanitizer run of the smoke test gave about 700 reports, all in the two programs that use gRPC (the
controller and the etcd wrapper), and none in the relay, switch or host. Debian's gRPC is not instrumented, so its locks are
invisible, while the allocations and copies that it makes through OpenSSL and Abseil are still intercepted.

| Suppressed | Result |
| --- | --- |
| calls from `libgrpc` and `libgpr` | about 700 reports |
| also Abseil's deadlock detector and allocator | still failing, first in `SSL_free` |
| also `libgrpc++`, OpenSSL, and Abseil's status, strings and time libraries | none, in the smoke and forwarding tests |

The cost: a race whose accesses lie only inside those libraries, such as two threads sharing one TLS connection, is not
reported. Building gRPC with instrumentation would close that gap, but it is a large build for every run.

The file also had `race:libgrpc`, which hid any race with that library anywhere in a stack. Smoke runs without it:

| In its place | Runs | Reports |
| --- | --- | --- |
| nothing | 24 | in every run |
| `race:grpc::internal::CallOpSet` | 24 | 249, in the socket mutator's callbacks |
| also `race:socket_binding.cc` | 180 | 4: a channel's last reference was released inside the library. A call now keeps its stub. |
| the same, after finished calls had moved to the sender thread | 240 | 485, all of Abseil's `Cord`, which is now ignored like its other libraries |

No report in the last two rows has a frame in `libgrpc`, so the broad rule would have hidden none of them. The final file gave no report in 72 runs.

## Checking the package lists

On a `debootstrap --variant=minbase` system with only `make` and `sudo`, a non-root user's `make` installed the lists and
configured the project. Every system header and shared library that the build uses was then present there, and pytest
collected every test. The compilation itself was not finished on that system.

## Order of the stages

clang-tidy takes about 30 s of CPU a file, and the two sanitizer builds compile everything again, while the end-to-end tests
mostly wait. The compile-only stages therefore run beside the tests under `SCHED_IDLE`. The gain has not been measured.

The first complete run took 14 min 21 s on 32 cores, with a partly filled compiler cache and other load for the first five
minutes. The background stages took 615 s and ended 25 s after the foreground ones.

| Stage | test | mutants | package | sanitizer builds | lint | asan | tsan | fuzz |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds | 435 | 32 | 123 | 222 | 393 | 91 | 104 | 50 |

With 32 cores the `asan` and `tsan` stages now run together, which can save at most the shorter one's 91 s.

The slowest unit test, at 91 s, is the switch's. It looks like a hang, but single-steps one process to each instruction of a
send, which is quadratic.

## Precompiled headers

A file takes 7 to 15 s to compile, and `-fsyntax-only` 55 to 75% of that, so a precompiled header of the standard library, Abseil, protobuf and fmt looked like a
halving. It saved 13, 19 and 44% on three files, and 16% on a test with GoogleTest in it too: the rest is the instantiation of containers that the project's own
headers declare, spread over many types. `-O1` saved at most 13%. Neither was kept.

## clang-tidy 22

Lint had grown to about 450 of a run's 1,100 core-minutes. Version 19 runs every matcher over Boost, protobuf and the standard library, and then discards the findings;
version 22 skips system headers. Two typical files took 12.5 s instead of 42.5, and all files take 72 core-minutes. Debian 12 lacks it, so it comes from conda-forge. Six of its new `bugprone` checks are off,
because they flag only intended code: `Enum{}` for "none", unions that a flag selects, constant seeds and `system` in tests, a checked `sscanf`, and tables of static storage duration.

## Tests that failed by chance

- `test_a_preload_finishes_at_200_kilobits` showed [a bug](bugs/relays-slow-preload-moves-needlessly.md).
- `test_connections_of_one_vm_use_every_worker` judged one sample of about 0.3 s. The switch moves a device's queue off a worker whose batches take long, as they do when it is preempted: 2 to 4 moves a second
  on busy cores. That worker then sent only acknowledgements, in 1 of 72 samples, and in 6 of 72 with 0.4.0. This is the intended behaviour, so the test now takes up to eight samples from new attachments, and requires 5% instead of 2.5%.
- The fixtures took Go's `panic: runtime error:` for a report of UBSan. They now ignore it in one case: after an etcd member has logged [its own removal](control-plane-membership.md).

The scripts of open bugs ran last, and one worker had all 20 of a file. They are now shared out one by one. The gain has not been measured.

Two more tests failed once, in the last run before this entry:

- `test_trace_names_the_owner_that_retains_the_connection` traced just after a pause, and got no answer from the resumed switch's host. It now waits until every host answers a query, and then traces once. Why that answer was missing is an inference: the controller had not yet heard the switch again.
- `test_a_preload_at_50_kilobits_lets_no_lease_lapse`, an expected failure, read its metrics through the limited link, and timed out during a lapse of 18 s. Those requests now bypass the limit.

An independent reader (a model) judged both tests wrong, and proposed the first one's repair in place of repeating the trace.

`test_a_dead_machine_is_replaced_and_cannot_return` required a removed controller to log its removal. Since etcd refuses revoked certificates, the controller reads that only from a member that lacks the list yet, and otherwise logs "etcd does not answer".
The test now accepts etcd's refusal too, and still requires that the controller is unhealthy. Nobody else has read that change.
