# A handover that timed out lost the waiting packets, uncounted

**Found by** a developer (a model).

**Symptom.** On one core, `node restart` lost nearly all of a slow VM's 13,200 waiting packets, and `drops` showed none.

**Cause.** The running switch could not send its state before the claim's deadline. The command then stopped it with SIGTERM, which discards its packets and ends its keeper.

**Fix.** That fallback sends SIGINT and spares the keeper, as `systemctl restart` does. It still uses SIGTERM if no keeper listens under the switch's configured tunnel address.

**Cost.** None measured.

**A regression,** which an independent tester (a model) found. After an edit of the tunnel port in `config.json` alone, the spared keeper held the VM link, and the switch stayed down.
The command now compares that file's address too: `test_restart_frees_the_sockets_after_an_edit_of_the_tunnel_port`.

**Test.** `test_backlog_of_a_slow_vm_survives_a_planned_restart[failed_handover]`, which failed without the fix.
