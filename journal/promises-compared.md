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

# The promises of 0.4.0, beside the brief and 0.3.0

An audit listed where 0.4.0's documents promised less than the brief (N1 to N70) or than 0.3.0 (NR1 to NR39). A reviewer (a model), who wrote none of the code or the arguments,
judged each item that allows a lost edit, an ended connection, a denied or foreign packet, or a false answer. It read the manual, the journal and parts of the code of 0.5.0, and ran nothing.
Limits are those of the [guarantees](../docs/guarantees.md#limits). An item with several cases has a row for each.

| Item | Case | Verdict |
| --- | --- | --- |
| N1 | A write without an answer takes effect later. | **No fix is possible.** A lost request and a lost response look alike to the client. No read shows the edit before a majority of the relays have it. |
| N2 | Two etcd disks and a relay are lost. | **No fix is possible.** An edit that is acknowledged while one of three members is down has two durable copies. |
| N3 | etcd loses edits, and no reachable node has them. | **No fix is possible.** The reachable nodes are as after a power loss, and awaiting every switch lets one dead host stop all edits. The detectable case [is fixed](bugs/review-lost-log-reuses-epochs.md). |
| N4 | A hypervisor hides a pause from the clock. | **No fix is possible.** The switch's inputs equal those of a run without the pause. |
| N4 | The wall clock is earlier than at etcd's previous recovery. | **A fix is left to try:** order two clusters' disks only by a quorum, or by a counter from the operator. [The record](bugs/operator-old-disk-overwrites-restored-etcd.md) states the assumption, but does not show that it is needed. |
| N5 | Running controllers, or an early directory, after etcd's loss; a missing `--min-generation`. | **Fixed** while any node that knows better is reachable ([edits stop](bugs/review-lost-log-reuses-epochs.md), [no cluster forms](bugs/operator-old-disk-overwrites-restored-etcd.md)). The rest is N3. |
| N6 | A retry runs again after etcd lost its key. | **No fix is possible.** Nothing records the first run. |
| N6 | A key expires after a minute under load, and its retry runs again. | **A fix is left to try:** keep each key's 8-byte hash for the whole hour, and refuse that retry. Only some finite retention is necessary. |
| N12, N28 | Four wipes lose every copy (limit 1). | **No fix is possible.** A denied flow's reply and an allowed first datagram then meet the same state with the same bytes. |
| N12, N17, N29, N53 | One to three wipes in a connection's first 100 ms (limits 1 to 3). | **A fix is left to try:** every open waits for its holders. [It was built once](bugs/known-late-replication.md) and passed its test, but was dropped for its cost, which nobody measured. |
| N17, N29 | The same, once an end has lost its entry and all its replicas. | **No fix is possible.** Refusing its packets ends every such connection, and they do not show which connection they are in. |
| N52, NR1 | Replication is late on a saturated link. | **[Fixed](bugs/known-late-replication.md),** except for opens just as a link fails. Those need the same wait of every open. |
| N16, NR2 | A second wipe or migration voids a deferred holder's TCP entries. | **[Fixed](bugs/known-deferred-holder-tcp-loss.md)** while a witness is left. **A fix is left to try** for a deferred holder that becomes the host: keep its copies in the shared segment. |
| N16 | Delisting after 10 minutes gives up the only replica (limit 4). | **A fix is left to try:** leave that decision to the operator. It is now a timeout's. New UDP flows would wait for longer. |
| N18 | A handshake replaces a live connection (limit 6). | **No fix is possible.** A VM that answers a SYN has given up the old connection, and a lost SYN-ACK looks like a lost ACK. |
| N19 | No open against a denied UDP flow (limit 5). | **No fix is possible.** That open is, byte for byte, a reply that P3 forbids. |
| N20, NR35 | A direct upgrade from 0.1.0 or 0.2.0 ends connections. | **A fix is left to try:** convert their tables again, as 0.3.0 did. An upgrade through 0.3.0 keeps them. |
| N21, N31 | A restore ends all connections, or trusts stale entries (limit 10). | **A fix is left to try:** keep the entries of just those switches that show a current binding. That etcd and the relays have no record of the migration does not mean that no switch has. If all are silent, no fix is possible. |
| N23 | Terraform replaces a rule in two edits. | **No fix is possible.** The epoch between them denies the connection, and no second edit need follow. |
| N24 | Quotas and idle timeouts. | **No fix is possible** with finite memory, and a quota evicts nothing. **A fix is left to try** for three timeouts that are below the RFCs' minima. |
| N28 | A moved floating IP forgets a UDP flow's orientation. | **No fault** at another VM, whose connection is new. **A fix is left to try** if the address returns to its port: keep that port's blocked entries across assignments. |
| N30 | A pause inside a send (limit 8). | **No fix is possible.** A machine can be suspended after any last check, also one in the kernel. |
| N31, NR11 | A snapshot with memory (limit 9). | **No fix is possible** on a cut-off host, where a rollback looks like a restart that P2 covers. **A fix is left to try** otherwise: compare the table with its holders' once they answer, and begin new sessions when the kernel reports a VM's fork. |
| N32 | 0.1.0 recorded the wrong direction (limit 7). | **No fix is possible.** Nothing else recorded it. |
| N34, N35 | The VM link trusts a loopback address; a leaf's key acts as any switch. | **A fix is left to try:** a socket with peer credentials, and messages that each switch signs. Both need an attacker on a trusted machine. |
| N36 | 0.3.0's format is replayed. | **[Fixed](bugs/known-old-tunnel-format-accepted.md).** |
| N36, NR10 | A restart empties the replay window; one key for all; `header` protection. | **A fix is left to try:** keep the windows in the shared segment, and derive a key for each pair. A replay is judged again, and `header` is the operator's choice. |
| N37, NR12 | A removed node's certificate works. | **Fixed** ([relays](bugs/known-removed-node-certificate.md), [etcd](bugs/etcd-accepts-removed-certificates.md)), but for [names that 0.4.0 removed](bugs/upgrade-omits-removed-switches.md). |
| N37 to N39 | A removed host keeps the tunnel key; a revoked Keystone token works for 60 s; etcd's recovery reads plain HTTP; tokens never expire. | **A fix is left to try** for each: rotate at a removal, validate each write, use mutual TLS, and set a default lifetime. None was attempted. |
| N49, NR6 | Two public addresses, two epochs. | **[Fixed](bugs/known-hairpin-two-epochs.md).** |
| N54, NR4 | A claim ends connections through a floating IP. | **[Fixed](bugs/floating-ip-former-owner-unreachable.md).** Testers have since found cases with a dead or disabled owner. |
| N54 | Moving a floating IP, releasing SNAT blocks, `--rebooted`, or a new private route. | **No fix is possible.** The edit itself takes the address or the state away. A flow cannot both stay outside and [keep private packets inside](bugs/edge-udp-flow-stays-outside-after-route.md). |
| N55 | Two owners send on one 5-tuple. | **No fix is possible** without translation. A reply does not say whom it answers. |
| N55, NR3 | A wipe loses a sole owner's pin. | **[Fixed](bugs/known-sole-owner-pin-lost.md)** for an address pair, and for TCP. **A fix is left to try** for a fixed IP's datagrams: the wait of every open, with which [the model](pins.md#the-model) reaches no such case. |
| N56, NR16 | In the upgrade window, packets of a connection that two owners have are dropped. | **No fix is possible** for that connection: 0.3.0 stored no pin, and a guess could reach the wrong VM. |
| N58, N60 | A gateway's paused worker; a limited port's backlog. | **Fixed** ([worker](bugs/known-paused-gateway-worker.md), [backlog](bugs/known-qos-drops-backlog.md)). |
| N61, NR5 | After a wipe, a SYN-ACK may acknowledge 9,000 unseen bytes, or reach an address's next owner. | **A fix is left to try:** replicate the note of a SYN with data, and let every open wait. Both are known issues now. The manual had called the second unavoidable. |
| N63 | A reply that is over 120 s late reaches the address's next project. | **No fix is possible** while addresses are reused. It looks like a new connection, and that project's rules judge it. |
| N64 | A gateway's namespace has a route to the underlay. | **A fix is left to try:** drop packets to the cluster's own nodes. `gateway attach` still refuses only the gateway's own namespace. |
| N65 | An unattached guest reaches its machine. | **[Fixed](bugs/known-guest-reaches-host-stack.md),** but for a second on Linux before 6.6. |
| NR9 | The receiver compares only the tenant. | **No fault.** P4 is about tenants, and routers join their networks. |
| NR30 | Undelivered frames count as delivered where the switch cannot probe. | **A fix is left to try:** read the socket's ICMP errors. The port's status [is fixed](bugs/known-down-behind-nat.md). |

The other items cost only time or packets, omit a record, give a true refusal, or describe the benchmark, whose checks are in [changed-checks.md](changed-checks.md#the-loosened-checks-of-040).
One argument among them is too strong: connections need not stall while restarted relays have no controller (N11). That follows from relays that keep nothing on disk, not from P3.
