# A deferral gave a connection an admission epoch that denied it

**Found by** the simulator: [`flow-logs` 66](../simulator.md#three-seeds-after-a-change-of-timing).

**Symptom.** A `close` record said that epoch 50 allowed its connection, which epochs 48 to 52 denied. Listings show the same field. No verdict was wrong.

**Cause.** An entry overrides a deferred holder's copy if its admission epoch is not below the deferral's, so a SYN-ACK raises its SYN's epoch to that one.
The SYN passed at 46, the deferral came at 50, and the SYN-ACK passed at 53.

**Fix.** Such a handshake takes the epoch and the rules of the verdict that lets its SYN-ACK pass. That costs one classification, only for a handshake that spans a deferral.

**Test.** `CloseHasAnEpochThatAllowedTheConnection`.

## What remains

- If an address has moved and its new owner connects on the same 5-tuple, the pin that becomes the override is the former owner's entry. `Tracker::PollOverride` raises its admission epoch too.
  `KnownIssueFormerOwnersConnectionKeepsItsAdmissionEpoch` is expected to fail. No fix was tried: the pin must stay with that entry until the holders have the override, so the override needs an epoch of its own,
  which changes the table's and the records' formats.
- A tenant that lags behind the deferral's epoch still gets that epoch, whose rules its switch does not know. This follows from the code, and was not reproduced.
