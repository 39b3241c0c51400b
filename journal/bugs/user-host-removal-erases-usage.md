# Removing an emptied host erased its share of usage, rule hits and flow records

**Found by** an independent tester (a model).

**Symptom.** After `host drain`, `port migrate` and `node remove`, a port's 100 packets and its rule's hits were 0, and `flows` had no records. No
answer named the host.

**Cause.** Only switches keep the counts, queries ask only registered hosts, and the removal collected nothing.

**Fix.** `DELETE /v1/hosts/ID` first asks the switch for the usage and rule hits of each project that has been on it. The deletion stores them in the
same epoch, as `kRemovedHostShare` rows, and queries add them. A share is keyed by the host's ID and its `counting_since_unix_ns`, so a host that is
added again with its table is not counted twice. Flow records and the counts of a switch that does not answer cannot be kept; a row then makes the
affected projects' answers name the host.

**Rejected.** Only naming the host: billing data would still be lost in the documented procedure. Copying flow records: a host has up to 1 GiB of
them.

**What remains.** `project delete` still ends a project's usage at once. Drop counts are diagnostics since a switch's start, and go with it.

**Cost.** A removal takes three queries for each project, 32 projects at a time, and waits up to 5 s for a paused switch. The rows take about 60 bytes
for each existing port that has been on the host, and stay until their project is deleted.

**Tests.** `test_removed_hosts.py`.
