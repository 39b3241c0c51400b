# A TUN VM's own firewall stalled its switch

**Found by** an independent tester (a model). A VM's nftables rules took 5 ms a packet, and its tenant sent it bursts of 4,096 datagrams. A neighbour's packets waited
2 to 9 s, and the host lost its lease.

**Cause.** A write to a TUN device runs the VM's receive path on the writer's thread. A worker wrote each batch to its end, and sized batches by the cost of the previous one.

**Fix.** Each worker times its writes. A tenant is slow once the CPU time of its writes, beyond 10 us and 2 us a packet, exceeds half of the thread's time by 5 ms,
or once one write takes 20 ms. It then gets a queue and a thread of its own (`SlowTunWriters`) for at least 0.5 s, and for as long as its writes stay slow.

- All workers add to that one queue, and write directly again only when it is empty, so flows stay in order.
- The thread has its own `DeliveryGuard`, and a queued message holds back the delivery barrier, so nothing arrives after its lease or after an edit is reported as enforced.
- A message that has waited 250 ms, or finds 4,096 ahead of it, is dropped as `receive_overflow`. That bounds the delay of the barrier, and of a handover.

In the tester's case the neighbour's longest delay is now 0.02 s with 1 or 3 workers, against 0.01 s without the firewall.

| Rejected | Why |
| --- | --- |
| Smaller batches, or resuming a batch in the tenant's next turn | The VM can make a single write take seconds. |
| Dropping the rest of a slow batch | A moderately slow VM would lose ordinary bursts. |
| Measuring wall time | A preempted or paused worker would take fast VMs for slow ones. |
| `IFF_NAPI` with a kernel thread | Root in the VM can turn the thread off, and existing devices lack it. |

**Cost.** Two clock readings for each write, and a system call for each millisecond of writing and each write above about 24 us. Detection lets up to three slow writes run on a
worker; the kernel offers no way to interrupt one. While a slow VM has a backlog, its host reports edits as enforced up to 250 ms later.

**Tests.** `tests/e2e/test_slow_vm.py` counts the packets that the slow VM gets while a neighbour's 20 packets pass, so it has no speed target. Its first version sent one
packet, and passed with 0.2.0 whenever the first batch was small. `slow_tun_writers_test.cc` covers the lease, the barrier and the limits.
