# A stop signal during a handover was lost

**Found by** an independent tester (a model), as a [lead](../leads-restarts.md).

**Symptom.** `systemctl restart` during an upgrading `systemctl reload` took 10 s and ended with SIGKILL. Another tester (a model) showed that `node stop` likewise exited with 0, and
deleted the record of the running successor, so that no command could find it.

**Cause.** The predecessor blocks its loop while the successor finishes, so the handler of SIGTERM or SIGINT never ran. It then exited, or, if the successor had failed, started again.
systemd follows the pid file to the successor, but does not repeat its signal.

**Fix.** The signal handler records the signal. The predecessor passes it on as its last action, and does not start again with one. The successor defers SIGINT as it did SIGTERM.
`node stop` waits for the successor too.

**Cost.** None. A signal in the instant between that last action and the exit is still lost, and systemd's stop timeout covers it.

**Tests.** `test_stop_signal_to_a_waiting_predecessor_ends_both_processes`, whose four cases all failed before, `test_stop_before_the_successor_is_recorded_ends_both_processes`
and `test_restart_during_an_upgrading_reload_does_not_time_out`.
