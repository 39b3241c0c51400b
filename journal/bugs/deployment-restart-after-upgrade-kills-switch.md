# After an upgrade, systemctl restart killed the switch

**Found by.** An independent tester (a model).

**Symptom.** A switch that had taken over in `systemctl reload` got SIGKILL right after SIGINT, and lost the packets
that it had read.

**Cause.** The successor was still a child of the reload command when systemd read the pid file. systemd does not wait
for a main process that was not its child then.

**Fix.** `node reload --upgrade` starts the successor through an intermediate process that exits at once.

Cost: the command cannot read the successor's exit code, so its error refers to the log.

**Test.** `tests/e2e/test_systemd.py`: `test_units_start_restart_reload_and_stop_the_nodes` checks the unit's journal.
