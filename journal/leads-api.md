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

## Leads at 0.4.0

| Lead | Verdict |
| --- | --- |
| A dry run's `put_port` undoes a concurrent edit | [Fixed earlier](bugs/core-dry-run-undoes-concurrent-port-edit.md) |
| Other users of `SetAssignmentActive` erase a blocked flow's direction | [Fixed earlier](bugs/edge-router-toggle-ends-external-connections.md): an inactive assignment keeps its number |
| Port churn uses up the `public_address` quota for good | [Fixed earlier](bugs/api-port-churn-drains-public-addresses.md) |
| Clearing and setting the gateway of over 1,600 ports gets `OverQuota` for 180 s | By reading, true. The quota is what keeps a project from putting the pool into quarantine, and a block must not go to another VM sooner. The manual now says so. |
| An `ApiError` of `ResumeAssignments` ends the controller | By reading, gone: the steps are requests, and retry later if an address is lacking. |
| Every quarantine is listed on the heartbeat's thread | [Fixed](bugs/limits-quarantine-scan-holds-sequencer.md) |
| Large writes postpone the end of quarantines | [Fixed earlier](bugs/limits-large-writes-block-quarantine-end.md) |
| Each block stores the port again | Gone: 32 fixed IPs with 63 blocks each take 94 ms. `APortWithEveryBlockOfManyAddressesIsWrittenOnceForEach` guards it. |
| A project can quarantine each external subnet in turn | [Fixed](bugs/api-project-quarantines-every-subnet.md) |
| An external `gateway_ip` can be a SNAT address; `ha` and `distributed`; a pool's 403; an interface's 404 | [Fixed](bugs/api-small-wrong-statuses.md) |
| A router with 20,000 ports cannot be disabled | [Fixed earlier](bugs/limits-large-router-cannot-be-disabled.md) |
| Numbers can reach bit 38 | [Fixed](bugs/api-numbers-reach-assignment-bit.md) |
| Each claim loads every port with a covering pair | By reading, true, but past 0.3 ms the claim runs on the thread pool, so only its own project waits. Not timed. |
| A router's edit resends all its routes | The tester did not reach a limit at the highest permitted rate. Not run again. |
| A change of status parses all of a host's ports | By reading, true for Nova's instances only, of which a host has hundreds. Not timed. |
| `Append` checks no size | [Fixed earlier](bugs/oversized-record-wedges-log.md) |
| A hairpin's `trace` says "passes" | [Fixed earlier](bugs/user-trace-passes-denied-hairpin.md) |
| Sorting by `external_gateway_info`; a pool with `tenant_id` | [Fixed earlier](bugs/clients-structured-field-sort-gets-500.md) |
| A rollback does not restore a former interface's log | [Fixed](bugs/api-rollback-loses-log-of-interface.md) |
| A rollback skips an interface that has moved | [Fixed earlier](bugs/clients-rollback-skips-moved-interface.md) |
| The import sets quotas last, and deletes the group `default` | [Fixed earlier](bugs/clients-import-applies-default-quotas.md), and [likewise](bugs/clients-import-deletes-project-rules.md) |
| `flows --epoch` hides deferred cuts; `--follow` falls behind; `--rule` refuses a deleted rule | [Fixed earlier](bugs/clients-flows-epoch-hides-deferred-cuts.md), as were [paging](bugs/limits-flow-paging-shrinks-with-hosts.md) and [the filters](bugs/clients-flows-refuses-deleted-rule.md) |
| `--follow` ends with its token | [Fixed](bugs/clients-follow-ends-at-token-expiry.md) |
| `host remove` loses a host's share | [Fixed earlier](bugs/user-host-removal-erases-usage.md) |
| A gateway before its subnet never gets SNAT | [Fixed earlier](bugs/edge-gateway-before-subnet-never-gets-snat.md) |
| A VM's port that is labelled as an interface gets no block | By reading, gone: `IsInterface` also requires that the port was never bound. |
| Cached tokens rename a project back | [Fixed earlier](bugs/clients-renamed-project-alternates.md) |
| `history --resource NAME` is empty | [Fixed](bugs/clients-history-of-a-name-is-empty.md) |
| Short rule IDs; no public address in `flows`; unnamed resources in `history`; `trace`'s causes | [Fixed](bugs/clients-text-omits-what-identifies.md) |
| A powered-off VM makes `status` exit with 1, and the runbook waits for it | `status` is right, since that port receives nothing. The runbook is corrected. |
| `trace A B` exits with 1 between unconnected networks, and `trace A ADDRESS_OF_B` passes | Both are right: no packet can name B, and that address leaves the cluster. The manual is corrected. |
| The lowest next hop wins even if no port has it | It is the documented choice, and the route is the user's. Unchanged. |
| An appliance without port security can have no pair | True: anti-spoofing always stays. The manual now says how to set one up. |
| A fixed IP cannot have floating IPs of two external networks; an interface may overlap the external subnet; the order of `fixed_ips`; Tempest's other status codes; projects cannot list external subnets | Differences from Neutron that give no wrong result. They are now in the manual. Neutron's side is from the testers, and was not run again. |
| An interface's `fixed_ips` can leave `gateway_ip` | It has the effect that it names, and `add_router_interface` with a port gives the same state. Unchanged. |
| Toggling `enable_snat` changes `external_fixed_ips` | Documented: clearing it releases the addresses. |
| A new port gets 409 if the pool is empty; a pool's rules; interfaces in `usage` | The manual now has all three. |
