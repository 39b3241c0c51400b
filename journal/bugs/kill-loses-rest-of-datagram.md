# A killed switch lost the rest of a fragmented datagram

**Found by** a review of the switch's known issues (a model).

**Symptom.** The switch was killed after a datagram's first fragment. The later ones reached the next process, which dropped them as `fragment_timeout`.

**Cause.** Only the first fragment has the L4 ports, and the `FragmentTracker` kept them in private memory.

**Fix.** Its rows are now `PortRows`, in the table's segment. A page names its port and binding, so no other port or binding can inherit it. A row's expiry is written
last, so a kill leaves no partial row. A fragment is still judged by the next process's own rules.

**Cost.** A new kind of page in the unreleased table format 3: up to two for a port, for about 2 s after its last fragment. All `PortRows` together get 16 MiB,
so that no tenant can take the entries' memory.

**Limits.** Beyond that size, or in a full segment, the rows are in private memory as before. Fragments that wait for their first are lost with the process, like every packet that
it has read. With several workers, the next process lacks such a datagram's lane, so its fragments can be overtaken.

**Test.** `test_a_killed_switch_forwards_the_rest_of_a_datagram` and `DatagramFragmentTest.FragmentFollowsTheLatestFirstOneWithItsIdAfterAKill`.

A full `/dev/shm` was [fixed later](full-shared-memory-ends-table.md).
