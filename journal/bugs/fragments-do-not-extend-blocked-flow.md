# Dropped fragments did not restart a blocked flow's timeout

**Found by.** An independent tester (a model).

**Symptom.** A server kept sending fragmented replies while an edit had removed its address. Both entries expired, and
the flow did not resume when the address returned after 200 s.

**Cause.** The source address of a fragment, an oversized packet or an ICMP reply was checked before the entry was found.

**Fix.** Fragments and replies take the path of other packets, which checks the address and extends both ends' entries.
The early check remains for ICMP errors and for packets that are too big, and the latter extend the sender's entry.

**Cost.** A later fragment with a foreign source and no first fragment counts as `fragment_timeout`, not `spoofed_source`.

**Test.** `DatagramFragmentTest.PacketsFromARemovedAddressExtendTheBlockedFlow`.
