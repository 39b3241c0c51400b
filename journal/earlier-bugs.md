# The faults that were known at version 0.2.0

A reviewer (a model) collected them from the journal, the manual and the history, and numbered them K1 to K38. This is their state in 0.3.0, as judged by
another who wrote none of the fixes. What nobody traced counts as open. *Known issue* means that the [README](../README.md#known-issues) lists it, and *limit*
that the [guarantees](../docs/guarantees.md#limits) do.

| | Fault | State |
| --- | --- | --- |
| K1 | The simulator delivered a denied UDP packet after its opener had been silent for 200 s. | **[Fixed](bugs/switch-denied-udp-flow-passes-while-sending.md).** It was the switch's fault, and the oracle was not relaxed. A variant with a partition is [fixed too](bugs/forwarding-denied-udp-flow-passes-after-partition.md). So is [one that lasts for both VMs' turns](bugs/denied-flow-expires-during-partition.md). |
| K2 | A test once got a revoked packet after a paused switch was restarted. | **[Not real](leads-forwarding.md#not-faults):** its fixture had not waited for every thread to stop. |
| K3 | With every copy of an entry lost, a denied UDP flow passes and a TCP connection ends. | **[Impossible](leads-connection-state.md#impossible-to-fix):** limits 1 and 4. The known avoidable ways to lose every copy are fixed. |
| K4 | `delete-connections` succeeded although an unbound port kept its connections. | **[Fixed](bugs/review-deletion-misses-unbound-port.md):** it reports the deletion as incomplete. It still cannot delete them. |
| K5 | A host could delist all of its holders. | **[Fixed](bugs/review-last-holder-delisted.md).** In exchange, reversals and opens within a host wait while it reaches fewer than two other switches, or [none in a cluster of up to four](bugs/forwarding-two-dead-hosts-block-same-host-opens.md). `/healthz` [shows that wait](bugs/health-hides-wait-for-dead-holders.md). |
| K6 | `restore` revived stale entries. | **[Fixed](bugs/review-forced-recovery-crosses-tenants.md)** after a forced recovery of etcd. **Impossible** with `--keep-connections`, since nothing records the lost migration: limit 10. |
| K7 | The upgrade from 0.1.0 gave wrong verdicts. | **[Fixed](bugs/upgrade-gives-wrong-verdicts.md)** for a port that migrates meanwhile. **Impossible** for a connection that 0.1.0 had reversed: limit 7. |
| K8 | After etcd lost edits, their epochs were silently reused. | **[Fixed](bugs/review-lost-log-reuses-epochs.md)** if a reachable node can show the loss. **Impossible** otherwise. |
| K9 | A denied packet can pass after a pause inside a send, after a table and its token are rolled back together, or on another connection's entry. | **[Impossible](leads-forwarding.md#not-fixable):** limits 8, 9 and 2. The first is narrowed. |
| K10 | A cut-off switch forwarded nothing after a restart. | **[Fixed](bugs/review-cut-off-restart-forwards-nothing.md).** Also [for a port that its cache lacks](bugs/relays-cache-lacks-port.md). |
| K11 | The simulator lost a packet around a migration. | **Fixed:** K10's cause. |
| K12 | A simulated connection resumed 0.7 s late. | **Fixed:** K10's cause. |
| K13 | The only run at full size lost 62,049 allowed packets. | **Open,** [untraced](fleet.md). It [did not recur](overload-losses.md#k13-the-run-at-full-size) at a fiftieth of the size on one machine. The current code has not run at full size. |
| K14 | A host that lost two holders briefly listed only one. | **[Fixed](bugs/review-last-holder-delisted.md).** |
| K15 | Packets to a virtual IP went to the wrong owner. | **[Fixed](bugs/review-virtual-ip-replies-to-wrong-owner.md),** also for [a one-way flow](bugs/forwarding-standby-takes-one-way-flow.md) and for TCP after a restore from [a lagging holder](bugs/forwarding-lagging-holder-restores-previous-owner.md). Where one end has lost its entry, it now [asks the owners](bugs/shared-address-wrong-owner-after-entry-loss.md), and a TCP segment [never returns to a previous owner](bugs/previous-owner-resets-connection.md). **Impossible** if the owner's switch is silent, or every copy of its entry is lost: limits 3 and 2. |
| K16 | After a restart, reopening a 5-tuple in reverse waited for a whole relay outage. | **[Fixed](bugs/reversal-stalls-after-restart.md).** [Also fixed](bugs/reversal-waits-for-holder-without-replica.md) after the departing holder's wipe, for a port with over 14 listings, and if two changes of holders arrive together. |
| K17 | A reversal waited until another tenant's replica was filled. | **[Fixed](bugs/review-last-holder-delisted.md).** |
| K18 | New connections waited for a silent holder, for minutes or without end. | **[Fixed](bugs/silent-host-timer-never-runs.md):** the timer that never ran. The wait itself is **[impossible](leads-connection-state.md#impossible-to-fix)** to avoid, and a failover still restarts its 10 minutes. |
| K19 | Other exceptions to P2. | **Fixed:** a loading tenant's packets [wait](leads-connection-state.md) for up to 2 s, and a private table [returns to shared memory](bugs/underlay-rolling-restart-loses-connections.md). **[Impossible](leads-connection-state.md#impossible-to-fix):** limits 3, 5 and 6, a killed switch's packets, stalls without a lease, and Terraform's two edits. A preload [finishes during a partition](bugs/relays-preload-stalls-during-partition.md). A planned restart keeps [a slow VM's backlog](bugs/slow-vm-backlog-dropped-by-restart.md). |
| K20 | Under CPU overload, packets were lost, leases lapsed and edits stopped. | [Reproduced](overload-losses.md#k20-overloaded-cpus). **Impossible** to avoid where etcd gets no CPU time, or a switch none for a lease's duration. Those drops are counted. **Open,** as known issues: a starved switch beside a flood drops packets that wait for holders, and one starved worker stalls the others. |
| K21 | Packets of a new same-host flow were reordered. | **[Fixed](bugs/history-restart-reorders-established-connection.md).** So are [those that a previous host redirects](bugs/redirected-packet-overtaken.md), and [a backlog that several workers replay](bugs/history-workers-reorder-same-host-backlog.md). Narrower cases are known issues. |
| K22 | One tenant costs a neighbour packets or time. | **Open,** as known issues. Loss in a shared queue is [narrowed](bugs/flood-in-the-shared-queue.md), also for [interleaved ports](bugs/flood-among-interleaved-ports.md), but remains beyond the switch's capacity, and [during a pause](leads-isolation.md#open). Of the delays, only [revalidation's](bugs/switch-revalidation-storm.md) was fixed or attempted. A full link is **impossible** to help. |
| K23 | Compute machines got a leaf's key, which can act as any switch. | **[Fixed](bugs/leaf-key-on-compute-machines.md)** as a default. A leaf's key still has that power. |
| K24 | A local user could take a VM's TUN device. | **[Fixed](bugs/k24-local-user-takes-device.md).** |
| K25 | Credentials outlive their removal. | **[Fixed](leads-backup.md#revoked-tokens):** `restore` revives no token while etcd is readable, also when it is [repeated after a recovery](bugs/storage-repeated-restore-revives-token.md). Also [after etcd's loss](bugs/restore-revives-token-after-etcd-loss.md). Not attempted, and stated in the manual: certificates cannot be revoked, a login returns the permanent secret, and the tunnel has no replay window. etcd's recovery still [reads unauthenticated metrics](etcd-member-recovery.md), but only after two members have reported empty disks over mutual TLS. Nobody tested forged ones. |
| K26 | An etcd 3.4 member can panic at its start. | **[Fixed](bugs/etcd-panic-leaves-member-stopped.md):** etcd still exits, but every command that waits for the member starts it again, and it rejoins. After `node start --no-wait`, only systemd or another start does. |
| K27 | Truncating the table's file kills the switch. | **[Not a fault](leads-connection-state.md):** the table is gone. A way to miss the truncation was found and fixed. |
| K28 | Edits stop in cases that the failure table omitted. | **[Impossible](leads-etcd.md)** without a quorum or the history. The table lists them now. |
| K29 | Single stalls of 0.5 to 1.2 s, a takeover without a fault, and packets missing after large wipes. | **[Not reproduced](overload-losses.md#k29-single-stalls)** in 30 failovers, 32 restarts, 3 bulk loads and 36 wipes, which cannot exclude a rare cause. Overloaded CPUs did give such stalls, and a takeover. [One cause](bugs/control-takeover-backoff.md) of slow failovers is fixed, but was not shown to be theirs. |
| K30 | In a large dry run, 7 of 500 hosts did not answer. | **[Fixed](bugs/tools-query-lost-at-relay-change.md):** [reproduced](overload-losses.md#k30-a-large-dry-runs-unanswered-hosts) with 0.2.0, where each such host had changed relay. [A newer cause](bugs/listing-reports-slow-peers.md) is fixed too. A host that is starved beyond the timeouts is still named. |
| K31 | `apply` kept a rule that was added while it ran. | **[Fixed](bugs/clients-concurrent-apply-duplicates-groups.md).** |
| K32 | Requests within quota failed or applied in part. | **[Fixed](bugs/replay-gets-permanent-500.md):** a retry's permanent 500. A large deletion still takes several epochs, but its [remainder is inert](bugs/control-deletion-remainder-allows-more.md). [Also fixed](bugs/api-large-network-cannot-be-disabled.md): the 413 for a large network's `admin_state_up`, except in a transaction and [during the upgrade](bugs/upgrade-failover-half-disables-network.md). That change takes several epochs too, and the controller [finishes an interrupted one](bugs/interrupted-network-update-never-finishes.md). `apply` now [fits an exact quota](bugs/apply-fails-at-exact-quota.md). |
| K33 | Loss reports can be estimates, or late. | **[Impossible](leads-inspection.md#limits-of-the-loss-reports)** for `receive_overflow` and for a closing socket. **Fixed** for [most duplicates](bugs/duplicates-hide-tunnel-loss.md), which lowered `tunnel_loss`. **Open** for other duplicates, a known issue. Unchanged and documented: the count is divided among a path's tenants, and is late with hundreds of peers. |
| K34 | A closed connection can hold its entry for 3 hours. | **[Fixed](leads-forwarding.md#fixed)** after a keepalive probe. Otherwise unchanged and documented, so that a stray RST cannot end a live connection. |
| K35 | Clients' conformance. | **[Fixed](bugs/json-surrogate-pairs-refused.md):** surrogate pairs. Not attempted, and outside what the manual promises: [6 Identity tests and 7 plugin tests fail](openstack-clients.md), 5 quota tests never ran, and `import aws` omits port 0 with a warning. |
| K36 | After a pause, workers judge packets before the switch has read its edits. | **[No violation](leads-forwarding.md#not-faults):** leases keep that within the 2 s. 0.2.0's changelog holds only for worker 0. |
| K37 | A paused successor kept a killed switch down. | **[Fixed](bugs/review-paused-successor-blocks-start.md).** |
| K38 | Runs missed documented times: 184 ms to leave a relay, 8.7 s for a large deletion, and rolling restarts on real machines, one of which lost 5,794 packets. | The relay's time and the restarts' losses were **[not reproduced](overload-losses.md#k38-documented-times-that-runs-missed)** on one machine with enough CPU time. The real machines' losses remain **open,** [untraced](fleet.md). The deletion is **no fault:** it is ten epochs, and the manual now gives its time. |

## Checks that changed between 0.1.0 and 0.2.0

[changed-checks.md](changed-checks.md) has the later ones.

| Commit | Change | Verdict |
| --- | --- | --- |
| 39eb41c | The pause fixture waits for every thread. | **As strict.** No assertion changed. |
| cedee3c | The audit accepted an empty list of holders, and began deletions and simultaneous opens after the upgrade. | **Restored.** K5's fix needed a new excuse: same-host opens and reversals may be lost while fewer than two other switches are up. That is the documented wait. It was too lenient for up to four hosts, which [is fixed](bugs/audit-excuses-opens-in-small-clusters.md). |
| 95da319 | No stray SYN on migrating pairs before the upgrade. | **Restored.** The audit of an upgrade from 0.1.0 [now fails](bugs/upgrade-gives-wrong-verdicts.md), on that version's faults. |
| 211c4b3 | A cut-off former host may pass a new connection's segments on an old entry. | **Still looser,** rightly: other hosts admitted the connection, and a segment does not show which one it is in. Eight cases bound the excuse. |
| d5a3b25 | An entry that expires at its lookup counts as none. A former host may delete an entry for a SYN-ACK that it got. | **Still looser,** rightly: the first is limit 2, and that host cannot know of the later handshake. Each has a scenario test. |
| a17508f, 5daa639 | A packet is required only if lost messages and pauses left time. A preload may stall. | **Still looser** in the first, which is right, since no deadline survives arbitrary loss. The second is **[restored](bugs/relays-preload-stalls-during-partition.md).** |
| d18b831, 0560c70 | The least share of required packets fell from 16% to 14% in `leases`, and to 15% in `recovery`. | **Restored.** CI's seeds require 24.5% in `leases`, and 18.5 to 19.2% in `recovery` and the two profiles derived from it. |
| 4cea157 | Two tests of the benchmark have an outage of 2.5 s. | **As strict.** They need a loss to report, and their assertions are the same. |
| 843bec2 | A switch is paused between two renewals. | **As strict** since 3938a7b, whose `PausedRenewalTest` has the original timing. |
| 2683b1a | The flood test sends until a socket overflows. | **As strict.** It now also proves the overflow. |
| 3972cf6, f750bbe | The benchmark passes a run whose losses were the underlay's. | **Still looser,** rightly: a capture must show each packet leave one machine and not reach the other. It does not apply on one machine without injected loss. |

## Suspicions that no `leads-*.md` decides

| Suspicion | State |
| --- | --- |
| Terraform's second plan replaces rules written as `10.0.0.1`, `FD00:0:0::/48`, ports 1-65535, or `icmp` with IPv6. | Fixed, but open for Ansible: [bugs/connectors-ansible-rerun-drops-packets.md](bugs/connectors-ansible-rerun-drops-packets.md). |
| `openstack project cleanup` gets 404 for `/compute/v2.1/servers/detail`. | No bug. Reproduced: it also stops at `/v2.0/floatingips`, before it deletes anything, and would then list routers. The manual has always excluded all three and never promised the command. It now names it. |
| 0.2.0 prints its version as 0.1.0. | Real. 0.3.0 prints its own, but `status` cannot tell those two apart. |
| A rollback gets 409 if another project has taken an ID. | [Fixed](bugs/clients-ids-cross-projects.md) for shared groups, and [for all others](bugs/api-deleted-id-blocks-rollback.md). |
| Older kernels pass another tenant's packet through a TUN read. | [Fixed](bugs/tun-read-buffer-crosses-tenants.md), but never run on such a kernel. |

Each of the other suspicions became a file in `bugs/`. The first testers had also listed what they did not try. Later ones ran faults while controllers of
two releases were up, which [found a bug](bugs/upgrade-failover-half-disables-network.md), and Terraform behind HAProxy during faults. Nobody has run a kernel's own SCTP.
