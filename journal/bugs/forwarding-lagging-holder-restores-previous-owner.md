# A lagging holder sent TCP replies to an address's previous owner

**Found by.** An independent tester (a model).

**Symptom.** Owners B, A and again B connected on one tuple, and one holder missed the third handshake. After a wipe,
all replies went to A.

**Cause.** A restore merges the previous-owner marks of all replicas, which have no order. Both entries were marked, and
the preferred owner won.

**Fix.** Sequence numbers decide. Of marked entries, the one nearest to a segment's acknowledgement gets it. If every
holder lagged, the current owner's next segment leaves a hint, and the VM's acknowledgement of it selects that owner.

A related lead was real: a switch that had lost both entries sent a segment to every owner, and a previous owner with an
entry delivered it. Such an owner now drops a segment without a sender's entry if both numbers are over 16 MiB from its
own.

**Cost.** During a restore, a segment waits for every holder if its tuple has several entries and it does not fit the
chosen one.

**Not covered.** A datagram has no numbers, so after such a restore it goes to the preferred owner until the other one
sends. A previous owner whose own entry was just restored does not know its numbers, and still delivers the segment.
Both were fixed later: the switch now [asks the owners](shared-address-wrong-owner-after-entry-loss.md).

**Not chosen.** A selection counter in each record. The entry has no bits for it, and it would not help where every
holder lags.

**Test.** `ReusedTupleTest`.
