# Leads about the operator's tools

Independent testers (models) suspected these, or saw them once.

| Lead | Verdict |
| --- | --- |
| `up` restarts no controller after an interrupted `node add` | Real; [fixed](bugs/up-leaves-interrupted-addition.md). |
| `up` takes a draining controller for a running one | Real; [fixed](bugs/operator-up-skips-draining-controller.md). |
| A restore changes `binding:vif_type` under the same revision | Real; [fixed](bugs/restore-changes-vif-type-silently.md). |
| `status` calls a zone's loss survivable although it has every gateway | Already fixed, by reading: `AssessZones` gets the gateways. |
| A removed controller of 0.3.0 can lead | Real; [fixed](bugs/operator-removed-controller-leads-at-start.md) by revoking its certificate. |
| A member whose `node add` failed counts in the majority | Real; [fixed](bugs/operator-unjoined-member-blocks-restart.md). |
| An import into an empty store keeps `draining`, `is_gateway`, zone and rack | Real; [fixed](bugs/import-keeps-foreign-host-settings.md). Its cluster version was [already fixed](bugs/operator-restore-lowers-cluster-version.md). |
| A backup of version 4 raises a live version 3 | Already fixed: `RefusesAHigherClusterVersionUnlessEtcdIsOlderThanTheBackup`. |
| `--other-cluster` keeps former hosts by the other cluster's numbers | Already fixed, by reading: `MergeFormerHosts` adds the hosts that the project has used here, by `host_id`. The other cluster's numbers only add hosts to a query. |
| A machine keeps the operator's token after its controller's removal | Real; [fixed](bugs/operator-removed-controller-keeps-token.md). |
| Concurrent removals take every controller; an unused name is accepted | Real; [fixed](bugs/operator-removals-take-last-controller.md). |
| A restore drops Nova's undelivered deletions | Already fixed: `KeepsWhatNovaIsOwedAndWhatRemovedHostsHadCounted`. |
| An active controller that is cut off from the standbys keeps its role | Real; [fixed](bugs/core-unreachable-active-controller-keeps-role.md). |
| A restore that deletes a port and a rule leaves no history entry | Not a fault, by reading. The history becomes the backup's, as the manual says, so it has neither their creation nor their deletion, and agrees with the state. A diff from a discarded epoch is refused (`DiscardedEpochsAndRevisionsAreRefused`). |
| `status` finds no problem during a restore's quarantine | Real; [fixed](bugs/status-omits-restore-quarantine.md). |
| `node remove` prints raw JSON | Real; [fixed](bugs/node-remove-prints-raw-json.md). |
| The last public prefix leaves its blackhole routes | Among the leads about gateways. |
