# Nova never got `network-vif-unplugged` for a port that was unbound just before a failover

**Found by** an independent tester (a model).

**How it showed.** A port was unbound while Nova was down, and the active controller was killed. Nova's last event stayed `network-vif-plugged`.

**Cause.** Only the old controller's memory knew that the port had been on that host. A successor lists the ports that each host has now.

**Fix.** The unbinding stores a row among those of deleted ports, which is removed after the delivery. It has a new number, so the removal cannot hit the row of a later unbinding or deletion.
It needs cluster version 5, because 0.4.0 would report the port as deleted.

**Test.** `PortStatusTest.SuccessorReportsAnUnbindingThatNovaHasMissed`.
