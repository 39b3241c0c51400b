# An unbound port stopped the upgrade from 0.2.0

**Found by** an independent tester (a model), as a regression of [the wait for replicas](underlay-rolling-restart-loses-connections.md).

**Symptom.** `node restart` wiped a switch whose table was private, and timed out before it had upgraded the others.

**Cause.** It waited for the unbound port's replica, which switches of 0.2.0 cannot serve.

**Fix.** The switches that will lose their tables restart last.

**Cost.** If the port's other holders still run 0.2.0 on other machines, the replica is really missing, and the command still exits with 3.
Upgrading those machines or binding the port completes it.

**Test.** `test_upgrade_refills_an_unbound_port_on_a_wiped_switch`.
