# Enabling a standby took a one-way UDP flow

**Found by.** An independent tester (a model).

**Symptom.** Both owners of a virtual address were disabled and enabled in turn. The flow returned to the primary, and
moved again when the standby was enabled.

**Cause.** Only a new entry, a handshake or a received datagram selected an owner. A fallback to an existing entry left
it marked as a previous owner's.

**Fix.** A sent datagram selects its owner too. A TCP segment does not, because its connection cannot move.

The oracle never recorded a datagram as a selection, and now records both directions. Where neither connection is surely
newer, it had required a packet only if both must work. It now requires it on the preferred owner's, as in 0.2.0, or on
the other's if the sender's table ranks that one higher. That trusted the product, and
[was replaced](oracle-trusts-previous-owner-mark.md).

**Cost.** A flag test on the slow path.

**Test.** `SharedUdpAddressTest.EnablingTheStandbyDoesNotMoveAOneWayFlow`.
