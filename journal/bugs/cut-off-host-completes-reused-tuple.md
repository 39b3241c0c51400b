# A cut-off host completed a handshake on a reused tuple

**Found by** the benchmark, once it [judged SYN-ACKs](../loss-accounting.md#late-packets-cut-off-hosts-and-floors).

**Symptom.** A host passed SYNs while it still had a lease, and they waited at a killed switch. 2.24 s after the host was cut off, it delivered 5 of their SYN-ACKs. That breaks P1.

**Cause.** Only the creation of an entry checked the admission gate. A handshake on the tuple of an earlier connection in the same direction reuses its entry.

**Fix.** `Tracker::CompleteHandshake` checks the gate for a reused entry too, unless the entry has already recorded this handshake.

**Test.** `ReusedEntryTest`.
