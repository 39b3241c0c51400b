# A failback diverted a TCP connection that was opened on 0.2.0

**Found by** an independent tester (a model).

**Symptom.** On 0.2.0, a standby reused the tuple of the disabled preferred owner. When that was enabled again, even after the upgrade,
it received the server's segments and ICMP errors.

**Cause.** Release 0.2.0 marks no entry as a previous owner's. Both entries had the same rank, and the preferred owner won the tie.

**Fix.** An entry within 16 MiB of the number that the packet acknowledges or quotes wins that tie.

**Cost.** One comparison for each entry, on the slow path of a tuple with several entries.

**What remained.** A RST without an ACK, and a later fragment, have no such number and still go to the preferred owner. Not tried: marking the other entries
once a segment matches. The mark erases their numbers, so one stray segment would end a live connection.

**Test.** `test_a_connection_from_the_previous_release_stays_with_its_owner_after_a_failback`. Only its last check, of that RST, was expected to fail.

**Fixed** by [pins](../pins.md), which replaced the mechanism above. The conversion of the table pins the entry that no other has superseded, and RSTs and fragments follow the pin.
