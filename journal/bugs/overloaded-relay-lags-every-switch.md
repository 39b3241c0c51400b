# A relay that is short of CPU lets a tenant lag on every switch, and never catches up

**Found by** [the run of `region`](../fleet-0.5.0.md#run-3-region-at-21fe123d), and traced on one machine.

**How it showed.** 1,000 new ports a second in a tenant on every host saturated the relays. Leases lapsed and edits waited, also after the burst.
With `scale-bench`'s 2,000 hosts and three real relays that had an eighth of a core each, a burst of 14 s fenced most hosts for 20 s, and some for 7 s more under the ordinary load.

**Cause.** Counters in the relays showed four mechanisms, each of which adds to the load that starts it.

1. **A late relay took its own delay for a slow link.** The burst is 90 kB/s for each switch. After 0.3 s that exceeds a link's window, which the relay's late reading of acknowledgements also shrinks, and the tenant lags.
   A lag replaces a shared update's 15 bytes by an update, pieces and fragments for each switch. A turn sends at most 8 pieces and 32 fragments: 70 and 120 a second here, for 840 switches.
   Each transfer ended with a larger backlog than it had begun with.
2. **Leaves moved from relay to relay.** The overload notice followed the queue of updates, but the input waited in the sockets, and turns of 60 ms looked like a failure. Each move began with new, small windows.
3. **A relay that had missed a record could not fill the gap,** because its source sent every smaller transfer first. That is [a part of another bug](rolling-relay-restart-stops-leases.md).
4. **A relay fell behind the log.** A turn reads 256 KiB of records, however long its fan-out takes. Its quorum leases then named epochs that it lacked.

**Fix.**

1. A lag that has waited 0.4 s on a busy relay, with prompt acknowledgements on both hops, gets a `BacklogAllowance` of 1 MB for each second of waiting, up to 4 MiB. The backlog then goes in one update, and later ones in shared updates,
   whose cost for each switch does not depend on their size. One late acknowledgement revokes it. Updates that are built for one switch count towards a turn's length.
2. Not fixed. Sending the notice for two late turns was built, and [undone](relays-overload-notice-holds-switches-in-partition.md); the table's last two rows had it. A leaf does leave an overloaded relay that has had no fresh lease for 0.7 s while another has.
3. Log answers precede other transfers.
4. A relay that lacks the records of its quorum leases sends an eighth as many updates in a turn.

Single runs of 14 s with 1,300 edits/s, on five cores of a machine with a load average of about 100. The changes are cumulative, and the relays' share differed.

| Version | The three relays' cores | Hosts fenced, of the 1,320 in two zones | For up to, s | Still fenced after the burst's last edit |
| --- | --- | --- | --- | --- |
| before | 0.37 | 1,185 | 19.7 | 388, for 6.9 s more |
| 1 and 3 | 0.39 | 255 | 2.1 | 0 |
| and the notice | 0.34 | 365 | 13.6 | 0 |
| and 4, with more of the relay's turns allowed for an acknowledgement | 0.28, 0.33 | 0, 80 | 0, 5.8 | 0 |

The 80 were on a relay that could not even apply the log, which led to the rule for a relay without a lease. Acknowledgements of edits still wait, for up to 4.5 s here: a relay's work for each record is not reduced.

`bench/region.py --hosts 2000 --relays 3 --threads 3 --seconds 7 --large-tenant-ports 32000 steady starved-burst`, in alternating runs beside the commit before. Its pauses starve the relays unevenly, so the old version collapsed in only one of them.

| | Before | After |
| --- | --- | --- |
| hosts fenced in the burst (the longest time) | 1,218 (14.6 s), 1 (0.1 s) | 1 (0.4 s), 120 (1.1 s) |
| hosts fenced 9 s after it | 525, 0 | 0, 0 |
| without starvation: a wide edit's last host, p50 in ms | 15.3, 11.1, 12.0 | 14.6, 11.1, 9.5 |
| and the relays' cores | 0.49, 0.38, 0.38 | 0.42, 0.38, 0.38 |

**Wrong guesses.**

- That one prompt acknowledgement shows a fast link. Between two fragments a link of 1 Mbit/s has those too, and `RandomLinkTest` fenced a neighbour. Hence the busy relay, and 0.4 s without a late one.
- That a leaf should leave any overloaded relay without a fresh lease. With all relays overloaded it moved for nothing (`RackTest`), so the other must have had one for 0.7 s.

**Cost.** While a relay's turns take over about 12 ms, a slow link behind a leaf can be taken for a fast one, and one update of its lagging tenant can then fence the host.

**What remains.** Switches without a leaf get no allowance, and neither do leaves with round trips of over 100 ms beyond the relay's own delay. The real run's saturated hosts were not part of this experiment.

**Test.** `SlowRelayTest`. `BurstOnEveryHostFencesNoTenant` fails without the fix, and `KnownIssueLeafStaysWithItsUpstreamWhileAllRelaysHaveLongTurns` shows the second mechanism.
