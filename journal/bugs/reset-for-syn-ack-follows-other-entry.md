# The RST that answered a SYN-ACK followed another port's entry

**Found by** the simulator: `--profile collisions --replay 800001922`, at `d25672bf`.

**Symptom.** A VM had a connection with one owner of an address, and sent a stray SYN on that 5-tuple to another. Its migration lost the note,
so only the second owner's entry carried the retransmitted SYN-ACK. The VM had closed its socket by then and answered with a RST. That went to the
first port, or was dropped if that port's connection was blocked. The second owner kept its half-open socket. No verdict was wrong.

**Cause.** An owner hint matches the owner's sequence number, which a RST without an ACK lacks. Such a RST started an owner query only if
the VM had not used the local entry since its restore. And if the first port had lost the address, the SYN-ACK left no hint at all.

**Fix.**

- A SYN-ACK also leaves its hint if another port has an entry on the 5-tuple.
- While a hint names another port than the entry, a RST without an ACK asks the owners, unless it is in sequence for an allowed entry.
- Only an owner that expects exactly that number overrides an entry in use. After a tie or without an answer, the RST follows the entry.

**Rejected.** Storing the SYN-ACK's acknowledgement number in the hint. Two owners that answered the same SYN share that number,
so the standby would take the established connection's RST.

**Cost.** Such a RST, and later packets on its 5-tuple, wait for one round trip, or up to 250 ms for a silent owner.

**Tests.** In `SynAckRetransmissionTest`, the three `AttractsItsReset` tests fail without the fix. `DoesNotDivertAnotherOwnersReset` covers the rejected one.
