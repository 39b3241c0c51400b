# Suspicions about replicas, holders and the shared segment

Independent testers (models) and the developers had noted these without a reproduction.

## Real, and fixed

| Suspicion | Fix | Test |
| --- | --- | --- |
| A host that loses two holders lists only one for a moment. | [One rule for each port](bugs/review-last-holder-delisted.md). | `DelistingTest.ReplacementIsListedFirstAfterAControllerOutage` |
| A reversal waits until another tenant's replica is filled. | The same. The other tenant's ports keep the failed holder meanwhile, so no replica is given up sooner. | `DelistingTest.ReversalDoesNotWaitUntilAnotherTenantsReplacementIsFilled` |
| A preloading port's holders are delisted unread; an old cache ranks holders for 200 ms. | [Replication without the tenant's policy](bugs/underlay-one-wipe-delists-unread-holders.md). | there |
| Packets from a port are dropped while its tenant loads. | They wait for up to 2 s, like those to it. | `ReplicaRetentionTest.PacketsFromAPortWaitWhileItsTenantLoads` |
| 3,000 ports that leave a dead host wait for 256 delistings per 100 ms. | The next request goes as soon as the previous one has taken effect. | `DelistingTest.ManyPortsThatLeaveADeadHostAreRestoredSoonAfterItsLeaseEnds` |
| With 30% loss a restore does not end. Rounds are repeated whatever the round trip. | [Silence no longer closes a stream](bugs/underlay-restore-never-ends-above-240-ms.md). | `SlowUnderlayTest` |
| One moment of a full `/dev/shm` makes a table private until a restart. | [It returns](bugs/review-unlinked-segment-goes-unnoticed.md). | `test_private_table_returns_to_shared_memory_that_has_room_again` |
| Each page that such a table reuses is a mapping of its own, up to `vm.max_map_count`. | Above 8,192 of them, the table is copied to one private mapping. | `SharedSegmentTest.ReusedPagesOfAnAbandonedFileDoNotExhaustTheMappings` |
| Truncating the segment kills the switch. | That is right: the table is gone, and the next start restores it. But an allocation could come first and extend the file with zeros, leaving a table that silently lacked entries. It now ends the process too, for one `fstat` per page. | `SharedSegmentTest.AllocationDoesNotHideATruncation`, `test_truncated_table_is_restored_from_its_replicas` |
| Three wipes 2.9 s after a partition end old connections. | [A delisted holder that works is listed anew at once](bugs/healed-partition-leaves-two-holders.md). | `ConnectionHasItsCopiesSoonAfterAPartition` |

## Impossible to fix

**With every copy of an entry lost, a denied UDP flow can pass and a TCP connection ends.** Take two histories: A opened a flow that an edit
then denied, or there was no flow and B may open one. Once every copy is gone, the switches have the same state in both, and B's next datagram has the same bytes. One
history requires a drop and the other a delivery. More copies only raise the number of faults. The avoidable ways to lose them are closed: an emptied list of holders, unbound
ports, unlinked and scanned segments, and wipes by `node restart`.

**An end that lost its entry never gets it back.** The other end's entry may belong to an earlier connection on the tuple. The [model](connection-state.md) breaks P3 both if
an end asks for that entry and if it learns it from a header. The remaining entry has its own three replicas.

**A restore waits for a silent holder while the controllers are down.** That holder may have the only copy, and only the log can fence it.

**Expired entries fill a quota while a holder and all controllers are down.** Without a tombstone the host cannot tell which new entry reverses one that the
listed holder has, and memory is finite. The tenant is refused after two and a quarter quotas.

**The other exceptions to P2.**

| Case | Why it stays |
| --- | --- |
| Limits 3, 5 and 6 of the guarantees | As above: two histories give the switches the same state and the same packet, and require opposite verdicts. |
| A killed switch loses what it had read; a wipe or migration loses a handshake in progress | The packet existed only in the dead process. The connection is kept, and the VM repeats its SYN. |
| Connections stall while both hosts are cut off, or while restarted relays have no controller | P3 requires it: nobody that they reach can exclude a later edit. |
| Terraform replaces a rule in two edits | The epoch between them denies the connection, and P3 requires enforcing it. |

## Not a fault

**Without the limit of 65,536, a deferred port's tombstones grow without bound.** `Tracker::CheckCapacity` counts them against the quota and the table, and refuses opens at two and a quarter times either.
A listener override skips that check, but is made only for a closed connection's tombstone, which it then replaces. In `QuotaBoundsTheOverrides`, ten quotas of connections to different L4 ports leave under three quotas of rows.

**A failover restarts the 1.8 s before a previous host is delisted, and the 10 minutes of a silent host.** Both are minimums, and are documented so. A new controller
knows neither when its predecessor committed nor when the host was last heard, and clocks need not agree. Counting again is the safe side.
That a packet's wait of 2 s can then expire is a [known issue](../README.md#known-issues).
