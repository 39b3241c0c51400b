# After one end lost its entry, packets to a shared address reached the wrong owner

**Found by** independent testers (models), as three remainders of K15, and by the simulator (`recovery` seed 200005857).

**How it showed.** A UDP reply from an end without its entry went to the preferred owner. So did one after a restore from a
lagging holder. A TCP segment without an entry also reached a previous owner whose entry was just restored. And the true
owner dropped such a segment if both of its numbers were over 16 MiB off, which TCP's windows allow.

**Cause.** The end that lost the record guessed, and each owner guessed alone whether a segment was its own. Together the
owners' switches know the answer.

**Fix.** A switch that lacks the entry, or has not used it since its restore, holds the packet and asks the owners' switches.
For TCP the owner with the nearest numbers wins, and the header tells its switch not to guess again. Otherwise the latest
datagram wins; its time is in a field that only TCP used. An answer becomes a routing hint, never an entry or a verdict.

The first attempt failed where the current owner was wiped together with the other end: it had no time to report. So a
switch also tells a previous owner when a flow leaves it. Deciding before the holders had answered failed too.

[Asking was once rejected](core-one-wipe-ends-second-owner-connection.md), because every new flow would wait, even for a dead
standby. Now a datagram without an entry asks only within 6 minutes of a restore, deletion or hint, and [formerly of any start](core-new-flow-waits-for-silent-owner.md). Later, a lost flow
has either delivered a datagram or passed its idle timeout.

**Cost.** In that time, a new flow to an address with several owners waits a round trip; a gateway's `0.0.0.0/0` makes every
address one. A silent owner costs 250 ms once, then 20 ms. The fast path has one more comparison, and a store for each
datagram. A restored entry's first outgoing packet takes the slow path.

**Limits.** If the true owner's switch is silent, or runs 0.2.0, the old choice applies. A dead standby looks the same, and
waiting for it would stop the new flows that a shared address exists to keep.

**Test.** The last three tests of `test_virtual_addresses.py`; `LostOwnerTest`, `ReusedTupleTest`, `SharedUdpAddressTest` and
`ScenarioTest.WipedEndRepliesOnlyToTheOwnerThatOpenedTheFlow`.
