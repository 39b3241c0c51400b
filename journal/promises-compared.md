# The promises of 0.2.0 and of 0.3.0

A reviewer (a model), who wrote none of the fixes, compared the README, the manual and the changelog with those of 39eb41c. It read the journal, and ran nothing.
The README's four promises are unchanged. These others were weaker.

## Corrected

| Promise | The documents said | Now |
| --- | --- | --- |
| Allowed connections flow | "A node that waits for a CPU counts as paused, and so does a switch with one such worker." That excused any loss on a busy machine. But [under the same load](overload-losses.md#without-faults) one worker lost no packet, and four lost thousands. | Only a node without any CPU time is paused. The stalled workers are a known issue. |
| New connections wait briefly at a migration | A failover's restart of the 1.8 s was both a limit and a known issue. Counting again is necessary, but nothing shows that dropping the packet is. | Only a known issue. |
| Edits resume within 1 s | Not with [slow disks](bugs/core-slow-disk-leaves-etcd-without-leader.md). 0.2.0 elected no leader then, but nothing shows that 25 s are necessary. | A known issue. |
| Wall clocks need not agree | An import [orders revocations by them](bugs/operator-failback-keeps-revoked-token.md), although a list of revoked IDs would do. | A known issue. |
| A deletion reports its counts | [Unless a switch restarts](bugs/history-deletion-runs-twice-at-failover.md) between two attempts. | A known issue. |
| Allowed packets arrive | A slow VM's backlog is dropped [after 3,500 deletions](bugs/slow-vm-backlog-dropped-by-edit.md). | A known issue. |
| A late segment cannot end a live connection | A SYN-ACK may acknowledge 65,535 bytes that no SYN carried. [A narrower rule](bugs/earlier-syn-ack-within-fast-open-range.md) was not built. | A known issue. |
| `drops` is exact; a planned restart loses nothing | The manual gave two wrong counts and the limit of 8 MiB as intended, and the README as bugs. | The manual calls them known issues. |
| A switch tries another relay after 400 ms; wall clocks decide only expiries | [Up to 2 s](bugs/relays-preload-restarts-on-slow-link.md) in a large transfer; they also [order etcd's recoveries](bugs/operator-old-disk-overwrites-restored-etcd.md). Each is the cost of a worse bug's fix. | The changelog has both. |

The changelog also credited 0.2.0 with 0.3.0's check of a new relay set, and has its former line again.

## Unavoidable

| Exception | Evidence |
| --- | --- |
| P3 after a pause inside a send, now also of one thread (limit 8); a table that is rolled back with its token (9) | [leads-forwarding.md](leads-forwarding.md#not-fixable) |
| "Never a wrong verdict" excepts the limits. Limits 7 and 10 and the undetectable loss of etcd's edits were on other pages. | K3 and K6 to K8 of the [earlier faults](earlier-bugs.md) |
| A shared address's wrong owner (limits 2 and 3) | [No copy is left](bugs/previous-owner-resets-connection.md), or [a silent owner looks like a dead standby](bugs/shared-address-wrong-owner-after-entry-loss.md). Some timeout is necessary; 250 ms is a choice. |
| Waits and a full quota while no holder can be delisted; an end that never regains its entry; the restarted 10 minutes | [leads-connection-state.md](leads-connection-state.md#impossible-to-fix) |
| Three more rows of the failure table | K28 in [leads-etcd.md](leads-etcd.md) |
| A request on a connection to a paused or failed controller | [Only that controller has its TLS keys](bugs/load-balancer-chooses-failed-controller.md). |
| A relay that fails during a change of the set | [No check can exclude it](bugs/clients-node-remove-stops-api.md). The 1 s before the change is a detection time, and a choice. |
| A slow VM delays its neighbours, and its packets wait for a limited time | [A write cannot be interrupted](bugs/guests-guest-firewall-hangs-switch.md), and [no bound broke P3](bugs/slow-vm-backlog-dropped-by-edit.md). Three writes and 10 s are choices. |

## Deliberate, and in the changelog

- **API.** A refusal uses up its key. A replay can lack its secret. A rollback can fail on a quota, and a create on another project's deleted ID.
  A large network is disabled in several epochs. A wait can get 503 during a preload. Discarded epochs get 410.
- **CLI.** Exit code 3 also means a partial effect. `apply` and `token rotate` refuse more. An ID is never a name. `trace` refuses ICMP errors.
- **Switches.** Waits for a failed holder are longer. `overtaken` is a new drop. One 5-tuple has at most 256 owners. Orphaned tables stay until a reboot.
  A switch with an unwritable cache is not restarted.
- **Operations.** `backup` and `restore` refuse more. A restore stops writes, suspends tokens and ends connections in more cases. Lost history stops edits.
  Leaves are not automatic. A link outlives its peer's certificate. HAProxy needs Lua.

## Only newly stated

0.2.0 already gave 404 for a deleted marker, removed at most 4 MiB in an epoch, and kept the log for 5 s after a checkpoint.
A replay that now omits an oversized list [got a 500](bugs/replay-gets-permanent-500.md).

## What a wait promises

An independent tester (a model) repeated a revoking write, and waited for the second epoch. That changed nothing, so the wait returned while a cut-off host still lacked the first.
The reference and `wait --help` promise only the hosts that the epoch affects, and P3's 2 s held. So no promise is broken.
The summary under the API's conventions omits that condition, but 0.2.0's reference had it too.
