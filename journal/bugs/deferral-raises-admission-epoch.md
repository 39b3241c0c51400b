# A deferral gave a connection an admission epoch that denied it

**Found by** the simulator: [`flow-logs` 66](../simulator.md#three-seeds-after-a-change-of-timing).

**Symptom.** A `close` record said that epoch 50 allowed its connection, which epochs 48 to 52 denied. Listings show the same field. No verdict was wrong.

**Cause.** An entry overrides a deferred holder's copy if its admission epoch is not below the deferral's, so a SYN-ACK raises its SYN's epoch to that one.
The SYN passed at 46, the deferral came at 50, and the SYN-ACK passed at 53.

**Fix.** Such a handshake takes the epoch and the rules of the verdict that lets its SYN-ACK pass. That costs one classification, only for a handshake that spans a deferral.

**Test.** `CloseHasAnEpochThatAllowedTheConnection`.

## A former owner's connection

If an address had moved and its new owner connected on the same 5-tuple, the pin that became the override was the former owner's entry, and `Tracker::PollOverride` raised its admission epoch too.
The pin now moves first, to a tombstone of the new owner, as it does at any SYN-ACK before the holders have it. A pinned tombstone of any port still serves as the override, so two held SYN-ACKs do not take it from each other.
The test is `DeferredPortTest.FormerOwnersConnectionKeepsItsAdmissionEpoch`.

## What remains

- A tenant that lags behind the deferral's epoch still gets that epoch, whose rules its switch does not know. This follows from the code, and was not reproduced.
