# A port that returned to its cut-off host right after `binding:rebooted` kept a denied connection

**Found by** the model, which then assumed it away. An independent tester (a model) showed it on real processes.

**Symptom.** Two VMs booted away from a partitioned host, and migrated back within its lease. Afterwards one connection was lost, and a denied one passed.

**Cause.** A reboot lists no previous table. That table recorded the returning VMs' handshakes, and was then discarded in favour of the other hosts' entries.

**Fix.** The sequencer delays a write that moves a port until its last reboot has been committed for 1.8 s. No earlier table has a lease then.

**Rejected.** A 409: it would fail scripts that work with 0.4.0, and an idempotency key would store it.

**Cost.** Such a write waits for up to 1.8 s. So does the move of any once rebooted port in a controller's first 1.8 s.

**What remains.** A VM that boots on the port's current host must start after that host has applied the reboot, which `--wait` ensures. Connections from before that are discarded, as declared.

**Tests.** `RebootedPortMovesOnlyOnceItsPreviousHostHasNoLease`. In the model the delay is now a rule, with the broken variant `early_return`.
