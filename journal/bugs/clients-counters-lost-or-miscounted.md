# Drop and hit counts vanished, and hits counted packets

**Found by** two independent testers (models).

**Symptom.** When a project's last port left a host, that host's share of `drops` and `rule list --hits` became 0. Ten datagrams
of one denied flow were ten hits, as were ten copies of a SYN. A deny rule that cut live connections had none.

**Cause.** The counters were destroyed with the tenant's last port, and the controller asked only the hosts that held the tenant.
A hit was counted for each packet that tried to open a connection, and never at a revalidation.

**Fix.** A switch keeps a departed tenant's counters. The controller caches which tenants each switch counts, and asks again after
a takeover or when the switch has lost a scope. Asking all hosts each time would cost 2,000 answers for a tenant with 13, and
storing former hosts in the log would add a write to each migration.

A repeated SYN is recognized by its note, and a refused flow by a bounded set of hashes. A rule also counts when it blocks or
unblocks a connection.

**Cost.** A switch keeps up to 8,192 departed tenants, each with its hit counts and drop samples, and forgets them at a restore,
which may reuse their numbers. A refused flow counts again after 60 s of silence, or after 3,500 other refused flows of its
tenant. A former host that has been unreachable since a takeover, or since before the first query after the port left, was not known
to have counts. That is [fixed](api-silent-former-host-is-not-named.md).

**Test.** `InspectionTest.RuleHitsCountConnectionsAndNotPackets`, and `test_counters_outlive_the_projects_last_port_on_a_host` in
`tests/e2e/test_inspection_accuracy.py`.
