# Nothing reported one etcd member without a leader

**Found by** an independent tester (a model), as a lead.

**Symptom.** With one member cut off from its peers, no alert fired, and `status` without a cluster directory printed `OK: no problems`. One more failure stops edits.

**Cause.** The member still answers the controllers and Prometheus. Only the directory's health checks and the alert for a lost majority looked further.

**Fix.** `/v1/health` shows each member's `has_leader`, which `status` reports. `EpochwallEtcdMemberWithoutLeader` fires after 30 s.

**Cost.** `status` exits with 1 during an election.

**Tests.** `test_status_without_a_directory_names_an_etcd_member_without_a_leader` and `tests/e2e/alerts_test.yml`.
