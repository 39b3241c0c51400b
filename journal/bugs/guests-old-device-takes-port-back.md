# An evacuated port's old device took the port from its new one

**Found by** an independent tester (a model). A port left a killed switch and was attached in a new namespace. When that switch returned, the old namespace got the port's packets and reset a connection.

**Cause.** The last offer always won, although a holder repeats its offer automatically. So did any offer that was waiting during a handover.

**Fix.** An offer carries the boot-clock time of its `port attach`, and a switch keeps the newest device, also across a handover. That alone would let the old device in
whenever it reached a restarted switch first. So the new holder also tells the old one to exit, through the port's [notice socket](guests-device-stranded-by-migration.md).

A holder of 0.2.0 sends no time. Its first offer counts as new, and a repeated one as older than any other.

**Cost.** One optional field in the offer and in the handover state. Older programs ignore it.

**Test.** `test_old_device_does_not_take_the_port_back` in `tests/e2e/test_device_migration.py`, with holders of both versions. No test places an offer inside a handover.
