# Leads in the API, the sequencer and the API client

Independent testers (models) noted these by reading, or saw them once.

| Lead | Verdict |
| --- | --- |
| A keyed registration that gets 200 stores no key | Real. It is stored like a refusal: `IdempotencyTest.ALateCopyOfARepeatedRegistrationRevivesNoHost`. |
| Later steps of a DELETE ignore `If-Match` | Real. Every step checks it, and the remainder accepts no rule: `LargeDeletionTest.AConditionalDeletionContinuesAfterAFailover`. |
| An unkeyed `DELETE /v1/connections` runs twice in a failover | Real: [bugs/clients-delete-connections-runs-twice.md](bugs/clients-delete-connections-runs-twice.md). A controller now repeats it only before its answer. |
| A quiet project loses history past 288 MiB | Real: [bugs/connectors-imports-erase-quiet-history.md](bugs/connectors-imports-erase-quiet-history.md). |
| A poll with `changed_since` misses a large write | Real. Such a list now waits for the large writes that began before it: `LargeRecordTest.APollWithChangedSinceShowsAWriteThatBeganBeforeIt`. |
| `Edit::IsNew` holds for another write's rule | Real: the 409 lacked the existing rule's ID. `JobTest.ARuleThatCommitsDuringAWriteIsNotOneOfItsOwn`. |
| Ports 1-65535 without a protocol allow every protocol | Real. They get 400: `CatalogTest.TheFullPortRangeNeedsAProtocolWithPorts`. Stored rules are unchanged. |
| A 507 exits with 1 although the record may commit | Real. It exits with 3: `test_exit_code_1_means_that_no_attempt_had_an_effect`. |
| An unkeyed write gets 503 in a planned restart | The 503 was true. The write is now repeated: [bugs/connectors-failover-orphans-terraform-rule.md](bugs/connectors-failover-orphans-terraform-rule.md). |
| Edits stopped for 1.14 s while the active controller was paused for 180 of every 185 ms | Not reproduced: 0.19 to 0.56 s in ten runs of 2 s. Such a controller still sends heartbeats, so none of those runs had a takeover. |
| Edits through one standby stopped for 4.9 s | Reproduced by cutting only the link between that standby and the active controller, and unchanged. The standby answers 503, and the other two went on with gaps under 0.1 s. It is the unreachable controller of the failure table. |
| A retry gets a permanent 500 | Real: [bugs/replay-gets-permanent-500.md](bugs/replay-gets-permanent-500.md). |
| A full etcd gets no trimming | True, and unchanged: [bugs/control-checkpoint-never-finishes.md](bugs/control-checkpoint-never-finishes.md) says why. |
| The policy checkpoint retains 32 MiB of log | True, bounded, and stated in docs/storage.md. |
| A deleted page marker gets 404 | True, and no wrong answer: a list cannot continue from an unknown position. `apply` and `export` start again. |
| A project can ask about any epoch below its history floor | Real: [bugs/api-expired-history-reveals-epochs.md](bugs/api-expired-history-reveals-epochs.md). |
| `admin_state_up` gets 413 above about 15,000 ports | Real: [bugs/api-large-network-cannot-be-disabled.md](bugs/api-large-network-cannot-be-disabled.md). |
