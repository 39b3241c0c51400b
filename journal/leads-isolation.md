# Suspected faults in the sharing of a switch

Independent testers and a reviewer (models) noted these without a reproduction.

## Fixed

| Suspicion | Cause and fix | Test |
| --- | --- | --- |
| Many owners of one address give one key thousands of entries. | Each packet reads them all: 78 to 91 µs with 5,000 owners. A key now has at most 256, and a further owner's open gets `quota_exceeded`. Charging them to the classifier's share would not do, because a waiting packet reads them too. | `IsolationTest.OwnersOfOneAddressHaveALimitedNumberOfEntriesForOneTuple` |
| Tenants' source sockets take a switch's last descriptors. | They did under a low `RLIMIT_NOFILE`. Beyond half of it, tenants now share the tunnel's source port. | `SourceSocketsTest.TenantsLeaveDescriptorsForTheSwitch` |
| Tenants in one GSO batch, or with too many interleaved ports, share a queue's losses. | Narrowed, and a worse fault beside it fixed ([entry](bugs/flood-in-the-shared-queue.md)). Both cases remain known issues. | |
| A few hundred ports exhaust a small table's pages. | [Its own entry](bugs/underlay-table-full-at-seven-percent.md). | |

## Not faults

**A wiped switch holds frames under the port number that they claim.** A guest cannot choose that number: its hypervisor writes it,
or the switch does for a TUN device. So no tenant can take another's room that way.

**A planned restart during a flood once delayed a neighbour by 459 ms.** Nothing was lost, and packets may wait for up to 2 s in a
restart. It was not run again.

## Not fixable in the switch's receive path

**A flood that fills the link or the NIC's ring** is dropped before any socket. Only the senders or the underlay can limit it.

## Open

**A flood that begins while the switch is paused or down** fills the shared queue, because only a running switch can move its tenant. The
neighbours then lose packets until the switch runs, but no connection. The only fix is two sockets for every tenant at all times,
which [was rejected](tenant-queues.md) for its system calls, and would reorder the frames of a hypervisor that mixes tenants. It
was not attempted. The kernel cannot detect the flood by itself: a classic BPF program has no state, and an eBPF program with counters needs a privilege
that the switch does not have. `test_flood_that_begins_during_a_pause_costs_a_neighbour_no_packet` shows it.

The keeper could watch the queue instead, but it has no policy to map ports to tenants, and a frozen cgroup stops it too. So the
choice is between this loss and a socket for every tenant before any flood; the second reorders frames without any fault.
