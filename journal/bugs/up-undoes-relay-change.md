# `up` undid a concurrent `relay add` or `relay remove`

**Found by** an independent tester (a model).

**Symptom.** `relay remove` was committed while `up` ran. Both exited with 0, and the relay was in the set again.

**Cause.** `up` reads the set and writes it back, so that it no longer depends on the configuration files. The API accepted the outdated list,
because it differed by only one relay. `node add`, `node remove`, `relay add` and `relay remove` also wrote without a precondition.

**Fix.** All five send the list that they read in `X-Epochwall-Expected-Relays`, and get a 412 if the set has changed. The cluster commands then
read it again; `relay add` and `relay remove` fail without an effect.

**Rejected.** Skipping the write in `up` leaves the race in the other commands. Controllers of 0.1.0 and 0.2.0 answer a query parameter,
a further field or an `If-Match` with 400, which would fail `up` during an upgrade.

**Cost.** One optional header. An active controller of an earlier release ignores it, so the race ends with its upgrade.

**Test.** `test_a_cluster_command_keeps_a_concurrent_relay_change` and `ProjectTest.AChangeOfOutdatedRelaysIsRefused`.
