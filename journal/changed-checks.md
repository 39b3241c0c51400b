# Checks that changed between 0.2.0 and 0.3.0

Second readers (models), who wrote none of these changes, compared each with the check that it replaced.

| Commit | Change | Verdict |
| --- | --- | --- |
| 340e86c | The oracle no longer reads the sender's mark of a previous owner, and its doubt after a delivered packet lasts 20 ms, not 2 s. | **Stricter.** A wrong mark no longer excuses itself, and more packets must reach one certain owner. |
| 340e86c | Where the VMs' packets do not show the newer of two owners, a packet is required only if both connections must work. | **Looser,** rightly: either owner is then a correct choice, and one of them need not receive. Only the switch's own mark had decided it. [Its author counted](bugs/oracle-trusts-previous-owner-mark.md) 145 such packets of 1,335. |
| 340e86c | A packet to a shared address, from an end that has lost or restored its entry, is judged over 400 ms. | **Looser,** rightly: it may [wait 250 ms](../docs/connections.md#what-waits) for a silent owner. The excuse is wider than that wait, since it also covers later packets of a restored entry. They must still arrive. |
| 01efde7 | In audits of up to four hosts, a loss is excused only while no other switch is up. | **Stricter.** Larger clusters are unchanged, and six cases bound the excuse. |
| 078a0a5 | A restore awaits no answer from holders that were listed after its table's start. | **As strict.** It changes the switch and adds a test. No check changed. |
| 3af420a | `test_ansible.py` lost a rerun with five spellings, when their fix was undone. | **Restored** for `tcp` ports 1 to 65535, which work without that fix: `test_a_rerun_keeps_a_rule_with_the_full_port_range`. The others are one [known issue](bugs/connectors-ansible-rerun-drops-packets.md), whose test is expected to fail. |
| f75a28f | That file's skip without Ansible moved from its one test to the module. | **As strict.** |
| 08a0905, 18a4de5 | `test_virtual_addresses.py` got two cases that were expected to fail, and `check_promise` in place of `assert`. | **As strict.** The four earlier cases kept their sequence numbers, and failed on that error too. db41bdd removed both marks. |
| 6dbb70e | `test_token_rotation.py` no longer expects a refusal when a project's only token is rotated with a longer `--expires-in`. | **Changed with the command,** rightly: [that refusal was a bug](bugs/clients-token-rotate-keeps-old-expiry.md), and the test now checks the unchanged expiry. **Restored:** the same check without the option, which had gone too. |
| 0b359ac | `CutOffEndReceivesFromAnEndWithoutAnEntry` loses every push again, also during the restore. | **Restored.** Letting them through had hidden [a bug](bugs/restore-needs-a-push.md). |
| 61a1c8f | In the oracle, a datagram from before its sender's wipe or binding selects no owner for that sender. | **Corrected.** No switch can know of that delivery. Later datagrams are still judged, against the preferred owner, and a scenario test has the case. |
| 015ac9b | A TCP segment is not required once a later SYN-ACK on its 5-tuple was delivered, with an owner that has left. | **Looser,** rightly: [that handshake replaced the connection](bugs/simulator-seed-500005398.md), which is limit 6. SYNs are not excused. A reader found that an active owner's handshake was excused too. **Tightened:** the oracle now checks that the owner is inactive. |
| 3a11206 | The oracle no longer excuses a stalled preload. `StalledPreloadTest`'s return to the only relay now needs an edit of over 16 KiB. | **Stricter.** It keeps its 1 s, compares the whole policy, and also runs with a leaf. The former small edit no longer stalls, which another case checks. |
| 9320585 | `test_backlog_of_a_slow_vm_survives_an_edit` lost its mark, and looks for drops 2 s after the edit instead of after the whole backlog. Its file's waits apply to each packet. | **Looser,** rightly: the backlog can outlast [the limit of 10 s](bugs/slow-vm-backlog-dropped-by-edit.md), where a reader saw the former assertion fail with 1,536 of 4,096 packets dropped. The 2 s cover both former causes, the 250 ms and the lease. Another test still counts every packet. |
| 8d6dbd1 | Two tests of etcd no longer start a member a second time, or ignore the first start's exit code. One uses `node restart` instead of a kill and a start. | **Stricter.** Both still require etcd's panic and the rejoin. |
| 63368de | `test_recovery_is_refused_without_the_relays_log` accepts a later `updated_at`. | **Changed with the command,** rightly: [a restore now stamps it](bugs/changed-since-misses-restore.md). Every other field must be equal. |
| f11a9db | `SynAckMustAcknowledgeTheSynOrItsData` expects a drop 65,536 bytes beyond the SYN, instead of one byte beyond its data. | **Looser, with the switch:** the exact bound was [a bug](bugs/fast-open-never-connects.md). A reader noted that the new bound follows a changed design rule, that this test does not check the last accepted number, and that the wider window let a SYN-ACK reach another owner, which 5095f90 fixed. |
| 579f975 | A set-up step of two inspection tests requires one deleted end, instead of one initiator's. | **Looser** without need, since the former assertion still passed. **Restored:** `delete_entry_on_host_0` requires `initiator_count == 1`. |
| c28ec15 | The retry of a network update that the controller has finished expects a replayed 200, instead of a 503. | **Stricter.** The later state must still remain, and a second case keeps the 503 for an unfinished update. |
| 55bd151 | `test_apply_detects_a_concurrent_import_that_reverts_its_group` was rewritten. | **Corrected.** It had expected one rule where the file declares two, so it had failed for the wrong reason. The new one checks the exact rules, and fails without the fix. It no longer imports a descendant's backup. |
| 55bd151 | `APlanFromBeforeARestoreDoesNotCommit` expects 412 for an old epoch without `generation`. | **Stricter.** Every 412 remains, and the 200 is asserted with the current generation. |
| 9fd5c48 | The test of duplicates has a fixed payload and a large case. | **Stricter.** The former size and count must now pass. |
| b1eb018 | `MessageThatADrainHasGivenUpOnIsDropped` was replaced by three tests. | **Changed with the switch,** rightly: it had required the loss. |
| 75aac3f | `FloodingKeysLeaveInOrderIfTheProgramCannotHoldAll` has 100,000 keys instead of 10,000. | **As strict.** Fewer no longer reach that case. |
| b520d9c | `AnswersStartWaitingQueriesDespiteASilentOwner` has 4,096 owners, 400 flows and 90 ms instead of 600, 100 and 150. | **As strict.** The former load no longer fills the window. It still fails without the replay. |
| 8521ec3 | A unit test of an inherited frame's wait for a lease was deleted. | **Weaker,** since only end-to-end tests covered that wait. **Restored:** `InheritedMessageWaitsForTheFirstLease`. |
| 858cfd8 | The bound of `ReplaysWhatTheCacheLacksAfterManyWraparounds` rose with the log's size. | **Weaker** without need. **Restored.** |
| 5bfbf7c | Two tests replaced `ReturnsToTheOnlyRelayThatHasALargeEdit`, which had required the stall. | **Weaker** in their limit of 3 s. **Restored** to 1 s. |
| d9af973 | A new tenant gets its whole shared group only after the preload. | **Changed with the relay,** rightly. The neighbour's 1 s and the final comparison remain. |
| efb6b64 | Three fixtures of owner queries wipe the client's switch first. | **As strict.** A plain start no longer causes queries. The loads and limits are the same. |
| 673efda | `test_deletion_without_a_stored_response_counts_its_earlier_attempt` wipes etcd before its restore. | **As strict.** A restore alone now keeps the response, and the assertions are the same. |
| 00c52a3, e0bd801, 5413df7 | Tests of inherited backlogs and of drops at several owners follow their fixes, and two test bodies became helpers. | **Justified.** One assertion on an export is looser, but new tests check its drop records. |
| 49d6dd1 | The expected-to-fail test of slow holders may pass. | **Looser,** rightly: the loss depends on timing. A fix or a broken trigger now goes unnoticed. |
| several | Three mutants in `catalog.py` match renamed code. | **As strict.** They break the same conditions. |
| 1a77990 | The simulator's check `an open left no entry` excuses a SYN-ACK that its sender's switch got more than once. | **Looser, with the switch:** [one end's entry carries it](bugs/core-one-wipe-strands-handshake.md). A reader found the excuse wider than needed. **Tightened:** a note of the SYN must also be in doubt. In that reader's runs, a mutant without `IsFlowUnknown` failed 19 of 300 seeds before, and 48 after. Another reader checked that the new excuse implies the former one. |
| 55e0bae | The oracle excuses a replaced connection only if the other owner is inactive. | **Stricter.** An active owner's handshake no longer excuses a loss. |
| 5f9f921 | The pattern of the mutant `no_challenge_ack` follows a changed condition. | **As strict.** The former one no longer matched. It still disables that whole condition. |
| 4526f13, 717cbc1 | CI names its failed tests, and reorders its stages. | **As strict.** All nine still run, and any failure fails it. |
| 0470da3 | A unit test's lambda became a method. | **As strict.** |
| 8b6f1b4 | A truncated monitoring page raises `ConnectionError`. | **Corrected.** Only callers that tolerate a stopped node catch that, and a node can stop during its response. |
| d2536fb | The tests of a full etcd repeat an `etcdctl` command after any error but the expected one. | **Corrected.** An election can drop any request. A refusal must now be for lack of space, which is stricter, and an unexpected one still fails. |
| e1e7259 | The tests of a slow VM wait for 64 packets before their fault. | **Corrected.** A pause could hit a worker's own batch, which P3 then voids. The limit of one drop is the same. |
| e1e7259 | After a planned restart, two packets of the backlog must arrive within 30 s instead of 1 s. | **Weaker,** with no reason given. No promise names 1 s, but a backlog that stalls for seconds would pass. **Restored** by d6cc533. |
| a70e0a4 | The audit excuses a datagram that may have left after its flow's deletion began, and the tuple's next flow. | **Looser,** rightly: [such a datagram opens the flow again](overload-losses.md#the-audit). Only a gap of about 1 s in the recorder's own log causes it, and P4 is still judged. Like the excuse for an incomplete deletion, it also covers packets that both directions deny. |
| 77ed622 | In the oracle, a routing hint ends with its switch's process or a restore. | **Corrected.** Neither end has an entry there, which is limit 1. The datagram is still judged, against the preferred owner. |
| 77ed622 | `an open left no entry` also excuses a SYN-ACK after a challenge ACK. | **Looser,** rightly: the switch cannot tell it from a retransmission. It needs both exact numbers, a responder's entry and a note in doubt, and the checks of the policy are unchanged. |
| 0597c74 | A simulated switch's queue of preloads ends with its process. | **Corrected.** A real one's does too. No check changed, but that profile's runs did. |
| 34fc38a | `open_connection` takes a second sequence number. | **As strict.** Its default is the former value. |
| 34fc38a | Two new tests replaced the contents of `test_known_issues_migration.py`. | **Weaker.** Three known issues lost their tests. **Restored** by 94f9567. |
| 855aa85 | The test of 2,000 owners awaits each burst, instead of sending 2,000 flows a second. | **Looser** in CPU cost, rightly: it had measured the machine. It now requires every datagram and bounds the queries, and a unit test has the former rate in virtual time. The known issue's load is the same. |
| 0c3ee68 | The tests of lagging relays run one controller, and repeat their edit. | **As strict.** Only the set-up changed, which had raced a takeover. |
| 9df8117 | The flood tests wait for their ports, and for a marker behind the backlog instead of 2 s. A count of drops needs every host's answer. | **As strict** about loss, and stricter about a count of 0. They no longer notice [a slow start of many ports](bugs/many-new-ports-keep-switch-unhealthy.md), which has its own tests and known issue. |
| 20c8a9a | Two tests of order wait until their first packet is forwarded. The test of a delivered datagram polls during its partition. | **As strict.** Their triggers could be missed. The passing case keeps its 4 s. |
| 3939fdd, 72dd6f1 | The test of sparse port numbers is back, and two fixtures have a new option. | **Restored.** The defaults are as before. |
| 0fb28ce | A fixture kills `strace` instead of terminating it. | **As strict.** It is only cleanup. |
| 70c64de | A set-up deletion is repeated if the response names host 0, which runs 0.2.0, as unanswered. | **Corrected.** The manual says to repeat it then. The entry's count is now checked before and after. |
| 73afed8 | The simulator moves a stray SYN-ACK's number out of every SYN's Fast Open range. | **Weaker.** Such a packet had reversed a live connection, where 0.2.0 dropped it. That is [an open bug](bugs/earlier-syn-ack-within-fast-open-range.md) of the product, which this workload avoided. The change was undone. |
| d5103b6 | A part of `send_backlog` became a function. | **As strict.** |

# The looser ones, settled for 0.4.0

By a reader (a model) who wrote none of them.

| Commit | Verdict |
| --- | --- |
| a70e0a4 | **Looser without need, and tightened.** After a recorder's stall only the flow's initiator is unknown. The audit now judges the flow under both: what both deny must not arrive, and what both allow must. A datagram that was received before the deletion is not late. Deliveries after an incomplete deletion, which 0.2.0 excused too, are judged likewise. |
| 62e670c | **Restored.** In a 6 s run `drop_on_change` had come to lose 5,371 packets, which any check would find. The benchmark's test now uses `drop_one_frame_on_change`, which lost 23 or 24 of 10,100 in each of five runs. The mutant before 62e670c lost 0 to 5, and `OneLostPacketViolatesP2` covers a single loss. The simulator keeps the cruder mutant. |
| 225210e | **Restored:** `test_denied_flow_stays_blocked_while_partitioned_vms_send_in_turn`, with its former times and without its mark. The in-memory tests have more cases, but not the daemon's timers and sockets. |
| 9df8117, the overflow count | **Restored.** The count is asserted once, after a packet behind the backlog has arrived. |
| 9df8117, the marker | **As strict** about loss: the marker follows the awaited packet in one flow, so it proves that packet's loss, and a reordered packet can now fail too. The former 2 s measured the machine, and no promise names them. |
| 63368de | **Tightened.** Any later `updated_at` had passed, and so had an unchanged one. It must now be the restore's time. |
| 36b43f0 | **As strict,** for a changed promise: edits after a forced start could reuse epochs. The tests now require the refusal too. The network is compared after a backup and restore of the forced store, which cannot bring back what that store had lost. |
| d2536fb | **As strict.** The repeated commands only fill or empty etcd. The one that is a check, a write after the alarm, fails at once on a space error, and after 30 s on any other. |
| d1ab84a | **Looser than 0.2.0, with the promise.** That release gave up its last holders, and could lose connections. Since 01efde7 the excuse is the [documented wait](../docs/connections.md#what-waits): only opens within a host or on a reused tuple, and only while too few other switches are up. The same commit added a case for abandoned holders. |
| 855aa85 | **Not restored.** It lost only the CPU cost of owner queries, which 0.4.0 removes. |

The three excuses of the simulator's oracle (1a77990, 77ed622, 340e86c) are settled [with the pins](#pins). The slow-disk election is under 9ad398dd below.

# Checks that changed since 0.3.0

By a reader (a model) who wrote none of them, from the authors' lists and from the whole difference of the tests.

## The benchmark

| Commit | Change | Verdict |
| --- | --- | --- |
| 97a63980 | A lost packet is no violation if the captures prove it late. | **Looser, rightly.** It must have left within 0.5 s, arrived as often as it left, and arrived after the deny's submission by the kernel's clock. A missing timestamp, an unseen departure or an overflowed capture proves nothing. A packet that arrived in time stays a violation, and `strict` keeps all. A sender's switch can cause up to 0.5 s of that delay, but the drop is then still right. |
| 97a63980 | `cut_off_host_admitted` excuses a SYN that the cut-off host's VM sent in time, and also judges SYN-ACKs. | **Stricter** for handshakes, which it had not judged. **Looser** than needed between machines: it does not use the capture's departure time, so it misses a cut-off host that holds a SYN and passes it late. That handshake still fails the check, and runs on one machine catch the SYN. |
| 97a63980 | A batch's edits keep the order of their unrounded times. | **Corrected.** Every edit is planned through `AddEdit`, so none keeps the default time, which would sort first. |
| 97a63980 | Each edit has its own floor. | **Stricter** in general: its machines are a subset of all, and a lost probe lowers the floor. The figure is still a difference of quantiles. |
| 66bbe46e | The capture decrypts datagrams to find their labels. | **As strict.** It has its own code. What it cannot decrypt, as after a rotation during the run, has no departure and so proves no loss. |
| d617c79c, daaee8c6 | The mutant `drop_one_frame_on_change`, and the audit's unknown initiator. | **Stricter.** Read again, and as described above. |

## Tests

| Commit | Change | Verdict |
| --- | --- | --- |
| 66bbe46e | Three unit tests and the simulator seal a duplicate again. | **As strict.** The replay window would otherwise hide the duplicates from the protocol. |
| 66bbe46e | `NeverDeliversADatagramWithAFlippedBit` also counts `network_mismatch`. | **As strict.** It delivers nothing, and the total is exact. Each bit is flipped in a fresh datagram, so the window cannot cause the drop. |
| 66bbe46e | Two tests of isolation name a wrong tenant instead of a wrong network. | **Changed with the format.** Both keep a number that differs only above the VNI. Two networks of one tenant are now kept apart by the sender's verdict, which P4 does not depend on. |
| 66bbe46e | `PmacTest` and four cases of `TunnelTest` went. | **As strict.** New cases cover the layouts and keys. `tshark`, the end-to-end tests' own encoder and the real 0.3.0 check the formats from outside. |
| 66bbe46e | `test_duplicates_hide_no_tunnel_loss` sends its duplicates after the partition. | **Stricter.** The count of losses is the same, and each duplicate must be `replayed` and undelivered. |
| f2ebe839 | The audit's upgrade counts as restarts instead of stops. | **Stricter.** It excuses no loss. |
| b8279a98 | `trace` must say "unknown" for a `udp_address` without a socket. | **Changed with the command.** A bound socket must give "passes", which is new. The checks of `drops`, `status` and the metrics are the same. |
| d4495177 | Retries across a restore must get 409. | **Changed with the API.** At-most-once is checked for more kinds of write, with the state compared. Writes that the restore keeps had been replayed, and now get 409 too, which the changelog says. |
| 9ad398dd | The election with slow disks has its 8 s again, in a new test. | **Restored only for members that have adapted.** After sudden slowness the limit is still 90 s, and the README lists the 25 s that it takes. |
| 4f86bf4e | A silent holder is replaced within 9 s instead of 6 minutes. | **Changed with the switch.** It is still listed at 2.9 s. |
| 794c2b04 | The model ignores a deferred holder's void TCP copy, and excuses a loss at a declared reboot or when a table that has deferred a holder ends. | **Looser, with the design.** Such a TCP connection is lost although a returning holder has a copy. It gets no wrong verdict, and datagrams are not excused. |
| 64131dde | The reference policy ranks owners by claims, and skips ports that were never bound. | **Changed with the design,** and **stricter**: it also compares the sole owner. |
| 190d81c5 | The upgrade tests allow added fields, and ignore a port's `status`. | **As strict** for stored data: every earlier field and list length must be equal. `status` is now observed, and has its own tests. |
| 190d81c5, 99b52b81, 4424722b, 89533f32 | Tests of running beside 0.1.0 or 0.2.0, or of reading their tables and policy caches, went. | **Removed with that code.** `test_stored_data.py` opens each release's store, backup and directory. `test_upgrade_owners.py` returns with the pins, from 0.3.0. |
| ce6c2f46 | `test_idle_timeouts.py` waits 2 s before it reads the segment's size. | **As strict.** The bound is the same. |
| 3f987a10, 1037a559 | Tests' sockets force their buffer size, and the virtual clock starts at 10 years. | **As strict.** Only the set-up changed. |
| 4f31c09c | A merge had lost the MTU in `EncodePort`. | 27f62a18 restored it. Every other line that this commit deletes was moved or replaced on purpose. |

## Pins

| Commit | Change | Verdict |
| --- | --- | --- |
| 6905cc30, c1862bdb | `RouteChecker` replaces the oracle's owner rules (340e86c) and its routing hints (77ed622). | **Stricter** about routing: it judges every delivery from the VMs' packets, reads no pin, and has six mutants. The former rule judged only required packets with two candidates. No profile's minimum share was lowered. |
| 6905cc30 | An empty segment could reach any port that had ever had a SYN on its tuple. Any restoring end with a shared peer address could await all holders. | **Looser without need. Tightened** by 29c7846b: such a segment leaves only a pin that is closed or cannot receive, and a pinned TCP connection awaits no silent holder. |
| 6905cc30 | A packet may await all holders while its pin is unreplicated. A TCP segment is required only if no other pin is possible. | **Looser, with the design.** Those are the documented waits, and the second replaces two excuses of the same kind. |
| e89b5f10 | `an open left no entry` no longer excuses a SYN-ACK after a challenge ACK (77ed622). | **Restored.** |
| none | That check still excuses a SYN-ACK that its sender's switch got twice, if a note is in doubt (1a77990). | **Kept, rightly.** The switch must pass that retransmission, or a connection whose server speaks first hangs. The SYN-ACK's verdict and route are still judged. Its author saw 3 of 13 `collisions` seeds fail without it, and nobody traced those. |
| 44a7100c | A previous owner's segments and another owner's challenge ACK must be dropped. A UDP flow to an address follows its active owner. | **Changed with the design.** Each test asserts the new receiver. 0.3.0 passed that challenge ACK, so a stale socket on a new owner now delays a reconnection on the same tuple. |
| 44a7100c | Fixtures lose an entry by a deletion and a wipe, instead of by lost pushes. | **As strict.** An open now waits for those pushes, which new cases assert for each holder. |
| 44a7100c | Three cases of `SynAckRetransmissionTest` keep the server's entry through its wipe. | **Weaker:** only two cases still lose that entry, and one rejects a wrong server number. |
| ef3f9498 | 256 datagrams of as many owners on one tuple have 798 ms instead of 30. | **Looser, with the design:** each moves the pin, which takes a round trip. The counts are the same. |
| 948b6d4d | A flow that one end deleted under 0.3.0 need not keep its owner across the upgrade. | **A loss,** listed as a known issue with a strict test. A TCP connection whose one end 0.3.0 lost in a wipe has it too. |
| 44a7100c | The tests of owner queries, hints and 0.1.0's import went. The expected failures that pins fix became assertions. | **Removed with their code,** and **stricter**. |
| 0f2a1059 | The audit accepts a standby as the receiver after its claim. | **New.** Only pairs with a standby have that excuse, which the acknowledged claims bound. |

## Workers, zones and routers

| Change | Verdict |
| --- | --- |
| bb0cc409: a batch during an edit may meet two epochs, one for each port. | **Looser, with the design.** Shards differ as two hosts do. Each still applies a transaction whole, and batches outside an edit are judged as before. |
| `socket_group_test.cc` was rewritten for queues that exist in advance. | **Stricter** for tenants with their own addresses. **Looser** behind one address: over about 1,000 interleaved ranges of ports get no queue, where 0.3.0 separated about 3,500 ports. |
| The tests of lanes, send tickets and flow classes went, and one `udp_address` need not use several workers. | **Removed with their code.** The changelog names that limit. `test_a_paused_worker_is_not_overtaken` lost its mark, and also forbids loss. |
| `DispatcherTest`'s first three cases never take a shard for stalled. | **As strict** as before. New cases stall one shard, but none runs concurrent threads at the default timeout. |
| 9a855542: the oracle does not count a deferred holder, nor its TCP copy once the deferring table has ended or has its own entry. | **Looser, with the design,** as in the model. It reads the deferral from the log, and checks its 1.8 s and a holder in each zone. It does not check that the holder was silent. |
| b73caab1: a held packet may change a pin for 10 s instead of 2 s. | **Looser, with the switch,** and only if one of its ports was restoring or lacked a holder at 2 s. |
| A SYN must pass beside two silent holders. | **Changed with the switch.** A datagram must still wait. |
| 70ac9b5e: the benchmark requires refusals from switches that are isolated with a minority of the relays. | **Stricter.** |
| `evacuate_vms` without three zones, and `slow_machine`, excuse losses. | **New** with those events. The second excuses every loss at the slow hosts, so it proves their leases and not their forwarding. |
| be88adcb, b6fa4ddd: two networks without a router give `kNoRouter`. The oracle and the audit know routes and the decremented TTL. | **As strict** without a router. |
| Tempest's tests of floating IPs, and `TagsExtTest`, are excluded. | **As strict.** They had been skipped. |
| b6fa4ddd: the audit took a connection that the server opens for allowed while its route was removed. | **Wrong both ways, and corrected** by its reader, so without a second one. It reported a right drop (seed 9101), and would have missed a delivery. A removed route now denies both directions, and a lost entry excuses no routed delivery. |
| c725db61: after a restart, a VM's packets may wait for the first lease behind its SYN-ACK. At a sole owner's address, a datagram may wait for a pin's removal. | **Looser, with the switch.** The first lasts 2 s and follows from the fix of a handshake at a cut-off host. The second is the documented wait for holders. Both packets must still arrive if the relay or the holders answer. |
| `limit_control_link` also limits the links' datagrams. | **As strict.** They would have bypassed the limit. |
| 054f883d, 28b1f637: Nova's test uses an adopted device, and the tutorial's boots a VM. | **Stricter** where they run. The tests of Keystone and Nova now skip without root, and the tutorial's without QEMU. |
| c2c7e170, e5aaac2b: several mutants quote moved code. | **As strict** by reading. They break the same conditions. |
| e5aaac2b: the test of a large edit on a slow link lost its mark, and a new expected failure has a shared group. | **Stricter.** It also checks the lagging tenant's deadline across a restart. A change of that tenant's ports on the host still fences its neighbours, and has no test. |
| 73a22e85: a unit test, instead of the simulator, must catch the new mutant `lagging_tenant_at_switch_epoch`. | **Weaker** than first written: nothing shows that the simulator would notice a wrong gate for a lagging tenant. |

## Zone workloads, and second readings

By another reader (a model) who wrote none of them, from the code alone: no test was run.

| Change | Verdict |
| --- | --- |
| 183768fe: a zone's partition pauses its etcd member. | **Corrected;** the judge is unchanged. The explanation fits the code: a relay without a majority gets a 1.8 s lease from each later etcd write of the active controller, so 0.7 s of writes allow admissions until 2.5 s, and 2.4 s was seen. The zone's controller, relay and switches still run while cut off. **Not covered:** a member that runs in the minority, or hears its peers one way. The audit and `test_etcd.py` cut a running member, but not with its zone. Nor does `max_edit_gap_ms` still meet a controller that keeps etcd and loses the relays' majority, where edits stopped for 650 to 760 ms. Only single 10 s runs of the new fault are recorded, and the one-way one missed its 300 ms. |
| bd76e0c5: the redundancy check reads `switch_missing_holders`. | **Looser,** after it had failed three of three runs. A working host's holders are still judged, by that host's view. It misses replicas that stay incomplete at a holder, notably of dead hosts' ports, from which an evacuated VM restores. Those took 33 s against a limit of 30, and this check no longer bounds them. |
| bd76e0c5: a gap counts from a fault only within 3 s of it. | **Corrected:** an unrelated brief gap had been dated back without bound. It now undercounts a gap that a switch notices over 3 s late. A gap at the run's end still fails. |
| bd76e0c5: the model passes a refusal of a noted SYN during a restore. | **As strict.** It changes the modelled switch, and no invariant. |
| c725db61: `needs_relay` after a SYN-ACK. | **Looser,** and wider than the wait: the SYN-ACK may have been delivered before the restart. It misses a loss of that end's packets on that connection, in the first 2 s of a switch without a relay. |
| c725db61: `MayAwaitPin` after an unpinning. | **Looser.** `may_have_been_unpinned` is never cleared, so that tuple is judged like a virtual address's for the rest of the run. It misses a needless wait for a silent holder while the pin may be unreplicated. |
| b73caab1: a held packet may change a pin for 10 s. | **Looser.** It misses a wrong receiver that this packet could have pinned, 2 to 10 s after it. The switch waits that long only while its holders make progress, which the oracle does not check. |
| 9a855542, b73caab1: deferred holders. | **Looser, with the design,** as above: it misses a lost TCP entry whose only copies are at deferred holders, even if the deferral was needless. **Weaker** than first written: b73caab1 also removed the five mutants of deferral and zones, without saying so. [Nothing shows](zones.md#the-simulator) that the oracle catches a breach of those rules. |
| 6d5fb18a: the audit denies both directions of a removed route. | **Corrected, and stricter** about deliveries, as [the manual](../docs/routers.md#what-is-routed) promises. The only packets that it no longer requires are those that must be dropped. Its test has both outcomes, but no case for the removed excuse of a lost entry. |
| e1830d89: `test_a_member_whose_vote_is_needed_is_removed`. | **New;** no check changed. It guards the removal from two members, and is no regression test of etcd's panic. That removal still precedes the kill, so the panic can fail this test through the fixture's search for `runtime error:`. No test targets the forced removal after 15 s. |

## The slow build of `shared-groups`

The profile gives a switch's preload up to 6 s while it completes a partial group, "if no tenant can wait for it". Since tenants can lag, the simulator also gave that
time to the build of a lagging tenant's 108 bytes, which fenced the tenant (seed 28). A build is now short while any tenant lags. So the profile no longer covers a tenant that
lags during a slow build. The relay is meant to avoid that (`Preloader::IsWorthLagging`).

## Two mutants that stopped being caught

`no_admission_gate` no longer reached the check, which had moved to the port; it now mutates that too. `snapshot_not_a_change` survives 500 seeds of `leases`, probably because catch-up by scope
sends few snapshots. `shared-groups` catches it at seed 50, but as a lost packet, and `StoreTest.SnapshotIsAChange` fails with it.

## Lagging tenants, announcements and gateways

By a reader (a model) who wrote none of them, from the code.

| Change | Verdict |
| --- | --- |
| The simulator's small limits let every edit lag and every tenant defer its port edits. | **Stricter.** Only seeds with small limits get them, so the others still run the defaults. |
| d0c3762c: a build is short while any tenant lags. | **Corrected.** The 6 s had broken the profile's own condition. A tenant that begins to lag during a slow build is still simulated, and a slow build that begins while one lags is not. |
| c4ad0217: `no_admission_gate` has a second edit. | **As strict.** It breaks the one check that admits a connection. |
| 3bfc7599: `snapshot_not_a_change` runs in `shared-groups`. | **Weaker in kind:** the simulator now shows a lost packet, and no longer a denied one that passes. `StoreTest.SnapshotIsAChange` asserts the invalidation itself. |
| 0cf91b89: the route check computes each hold's end once. | **As strict.** Nothing that it depends on changes between the two passes. |
| c4225a3a: a frame's MAC address selects the owner in the oracle. | **As strict** without Ethernet ports. With them it follows the manual, except that any claim counts, also the sender's own. |
| aa7e5d3b: the test of a paused switch's advertisement. | **Stricter:** it lost its mark, and traces for 2.5 s instead of once. The other test's VM must now answer a probe, which the manual says. |
| 1142b947: a flow that one end deleted under 0.3.0 keeps its owner. | **Stricter,** with three more cases. A wipe or migration before that flow's first packet is a known issue, with a strict test. |
| 09477f13: the oracle counts a holder's UDP copies from an earlier epoch than its TCP copies. | **Stricter:** more copies count, so more packets must arrive. The epoch is the product's own field, so the oracle would miss one that is too late; the new scenario test would not. |
| dcf51152: the benchmark's capture reads arrivals first. | **As strict.** A missed arrival still voids the capture. |
| 9f7732d3: `region.json` has a nineteenth of its packets, a twentieth of its opens, and 56 kills instead of 296. | **Lighter,** so its figures are not comparable with earlier ones. It gains two faults of a zone and a limit of no lapsed lease. That limit exempts a paused or filtered host for the whole run. |
| The short audit gives 40% of its VMs Ethernet ports. | **New,** by this reader. Its rules are unchanged, and the upgrade's audit keeps all VMs on the VM link. |
| 34952d4b: the exception of d0c3762c is gone, and a lagging tenant's builds have a fast queue. | **Stricter:** a slow preload again meets a lagging tenant. No profile slows the new queue. |
| 34a808e9: a large shared edit must not fence a slow host, unless a port has `0.0.0.0/0`. | **Stricter.** The expected failure now accepts only its own symptom. |
| 4e77710d: three tests of workers use more VMs, since a `udp_address` port has one flow class. | **As strict** about order and pauses. **Looser, with the design:** one such sender need no longer use three workers at the receiver. |
| cb48567b: a zone's partition also filters its etcd member's peer port. | **Corrected;** the judge is unchanged. |
| `test_iperf3[tcp]` runs two clients in place of `--bidir`. | **Stricter:** both directions must carry data. iperf3 assigns directions by the order of `accept`, and delaying the first connection's ACK reproduced its 0 bytes. |
| 5661c745: the flow cache's tests ping before they send. | **As strict** about the switch. It removes reordering in the guest's own ARP queue. |
| 4ded47ac: the case of a gratuitous ARP during a short kill is gone. | **A loss.** It raced with the keeper's 2 s. A pause is still tested, on the VM link, but no test has an announcement in an Ethernet device's queue across a kill. |
| `bench/datapath`: `handshakes` needs a p99 under 5 ms, and `scattered` measures one switch. | **Stricter,** and **not comparable,** respectively, by their author's description. |
| Two API tests no longer expect SNAT to be refused, or a rollback to leave an association. | **Changed with the features,** by their author's description. |
| 1800f0c3: `test_etcd_snapshots.py` counts the snapshots that a learner begins to apply. | **Corrected** by this reader, so without a second one. The count only shows that each rejoin needed a snapshot. |
| e3eaa5e7: in the model, a migration or an outdated deferral excuses only a lost TCP entry. `QueuingHolderTest` gains a case. | **Stricter,** by their author's description. |
| The new profile `gateways` requires a restored share of 1.5%, and lets a hairpin packet leave while its address has no assignment. | **New,** by their author's description. The share is half of the measured one, so it shows only that the check still applies. Unit tests catch two of its mutants, so nothing shows that the oracle would notice a SNAT port that is chosen before a restore, or a stale packet that is mapped. |
| Tempest's floating IP tests leave out 13 of the operator's tests and one module. The large IPv6 ping to the outside is retried. | **New,** by their author's description. No earlier check is lost. |

## A pin that outlives its entry

Seed 1110 of `default` failed the rule `pin`. A tuple had connections with two owners. The pinned one's entry expired, its pin stayed because the other connection did, and 167 s later the same
owner opened the tuple again. The switch did not wait, since the holders had that pin, but the oracle counted only copies of the new entry. It now also counts the running holders whose
replica has that pin at that moment. An independent review found that this would excuse a new TCP handshake with the same owner, and a replica from an earlier listing, so both are excluded.

The same review found `region.json` weaker for its lower set-up rate, which also paces the final sweep: that now takes 250 s instead of 38, so it would miss an idle connection that recovers late. Its
machines cannot carry the faster one. The review also predicted that UDP entries would expire during it, so a sweep now takes them first.

`test_etcd_snapshots.py` counts "applying snapshot" instead of "applied snapshot". A second reading agrees: the count only shows that each rejoin used a snapshot, and the assertions about the rejoin are unchanged.

## Address probes, stalled shards and the benchmark's set-up

By a reader (a model) who wrote none of them.

| Change | Verdict |
| --- | --- |
| 3b7ace5c: the hairpin tests pass the packet's arrival time, and two mutants follow the renamed conditions. | **Stricter.** The expected failure now passes, and a new packet with the same stamp must arrive. The simulator dates a packet by its send, which is earlier than a kernel's timestamp, so it does not cover a delay in the underlay. |
| a53f6a73: the benchmark's set-up slows down while its opens are answered late. | **As strict** about the judged load, which stays open-loop. A set-up that is incomplete at the start time still fails the run. The set-up's duration no longer shows that a fleet sustains `setup_connections_per_second`. |
| 33748e71: eight threads replay a run's edits. | **As strict.** Each applies every edit to its own copy of the policy, and writes only its own bundles' timelines. |
| 454ec6df, 41254437: the limit for a lost announcement went from 20 s to 30 s, and back. | **Restored.** The case `switch_down_for_12_s` lost its mark. The new expected failure waits only 6 s, so it would not notice a fix that takes longer. |
| a0ce6c13: the audit and the simulator ignore the switch's address probes. | **Looser** than needed: a probe was accepted at any port. **Tightened** in the audit, to the two owners of a shared address. The simulator compares every byte, but not the receiver, so only `AnnouncementRecoveryTest` would notice a probe for the wrong VM. |
| 6ceaa59c: the audit accepts a fenced gateway, and `test_recorded_faults.py` shares its recorder. | **As strict.** A gateway must have had a fault, as a host must. The test gains a moving floating IP. |
| 12cd491f, 05e66285: two expected failures pass. | **Stricter.** They keep their triggers and times, and gain assertions and cases. |
| 9df3a5a2: the simulator closes external TCP connections. | **Stricter** in coverage, with reused SNAT ports. **Looser** for a closed flow: `may_have_expired` waives its translation from the first FIN, so the FINs themselves need not arrive. Those flows used to fall silent, and their packets are still checked against the policy. |
| 6a6e0312, b712bcdf, dd1a8686, f34005be, 00a4698c, a1ac6648: fixtures gain one-way cuts, epochs and pause points. | **As strict.** No assertion or time changed, except that a flow record must also have its port's number. |
| cb4ba907: a snapshot for 100 hosts may cross a leaf's link 3 times instead of 16. | **Stricter.** |
| cb4ba907: `ChangeOfWhatTheTenantDependsOnEndsTheLag` adds a neighbour's rule to its large edit. | **Corrected** set-up: a repetition of the same addresses is not urgent, and the rule starts the lag at once. The assertions and times are the same. |
| 52df1eb7: the test of `port adopt` waits for the holder process. | **As strict.** It still requires exactly one, and no promise orders the fork before the first packet. |
| 82f232d2: the audit judges a packet that waits for a restarted switch's first lease by the policy at the end of that wait. | **Looser,** rightly: [such a packet waits](../docs/connections.md#after-a-switch-starts), and a deny may commit meanwhile ([seed 904](audit.md#the-audit-of-040)). It moved 149 of 1,026,205 packets out of the judged classes, and excuses no loss without such an edit. A second reader found its 2 s wider than one failover. **Tightened** to 0.8 s. |
| dc859822: `test_port_identity.py` waits for `NO-CARRIER`, and `test_rolling_upgrade.py` expects 0.3.0 to lack two QoS fields. | **As strict.** The holder must still exit, and the device must still lose its carrier. The two fields must have their defaults in the new release's response, and every other field must be equal. |
| 3721b44c: `NewHostOpensNothingUntilTheBindingIsCommitted` moves its port to a host that is no holder. | **Changed with the design.** A holder may now act at once. New cases check that it awaits its listing's commit, and releases no holder. The end-to-end test lost its mark. |
| 3721b44c: the model's new action `MigrateWithoutCommit` drops the moved port's waiting SYN-ACKs. | **Stricter** than before, since the action is new, but **it was narrowed after a failure:** at seed 329,565 a waiting SYN-ACK replaced a later connection. That [case](bugs/uncommitted-migration-stalls-port.md) needs the wipe of a host and all of its holders, and is not fixed. The model has no check that excuses it, so another seed can still fail. |
| 4e697baf, b082be9a, a56e6d7a, 2f0a90ee: four tests gain cases or conditions. | **Stricter.** A slow handover must now also exit with 0. `missing_flow_record` exempts only faults of the logging switch, after two runs had each judged just two edits. |
| 0bcfa729: the new `ReplicasKeepUpDespiteRandomLoss` has 20% loss at 4,000 opens a second, and 1 s to catch up, instead of 2%, 15,000 and 200 ms. | **Stricter** about the window, since its author saw the former version pass with the bug. **Looser** in time: no repository test checks the 100 ms under loss. |
| The audit expects an IPv4 checksum of 0 where it had expected 0xFFFF. | **Corrected** by this reader, and read by a second one. The switch follows RFC 1624, and every byte is still compared. |
| The audit's pause of a worker ends at a timeout of the switch's metrics. | **Corrected** by this reader, and read by a second one. One pause had lasted 16 s, into the next flow on a reused tuple ([seed 915](audit.md#the-audit-of-040)). No verdict's check changed. |
| f8f4ec2b: Tempest's two tests of a QoS policy's tags are excluded. | **As strict** as before, when they were skipped; the least count of passes is the same. A unit test covers the path, but no stock client does. |
| 748ddb44: the restore that fills etcd has 800,000 addresses instead of 120,000. | **Corrected** trigger, with the same assertions. It depends on the restore outlasting etcd's 100 ms, so a much faster machine would fail the test, and not pass it wrongly. |

## Three failures of the full check

| Test | Cause | Change |
| --- | --- | --- |
| Neutron's Tempest plugin | With the `qos` extension, two tests of a policy's tags were no longer skipped. They use `/v2.0/policies/ID/tags`, and tag the operator's shared policy as a project. | That path is now routed. The project still gets 403, by design, so the two are excluded and the difference is documented. |
| `test_restore_that_fills_etcd_deletes_its_chunks` | The restore succeeded. The test relied on one chunk that exceeds the quota, but chunks are now at most 256 KiB, and etcd counts a write only at its next backend commit. | The backup has 800,000 addresses instead of 120,000, so the restore outlasts that commit. The assertions are unchanged. |
| `ethernet_frame_fuzz` | It required the port to own every address of an announcement. Since 454ec6df, a solicitation for an unknown neighbour gives a denial, which may name any address and claims none. | Only denials are exempt. No second reader has checked this. |

## The fixes for 0.5.0

Independent testers (models), who had written none of these changes, judged them by reading unless a row says otherwise.

| Change | Verdict |
| --- | --- |
| `BusyPollerTest` has an injected clock, and an exact count. | **Stricter.** |
| The restore that fills etcd has delayed syncs. | **As strict**; also run. |
| The edge oracle expects connections to resume after a router's toggle; the API's tests expect the numbers to stay. A UDP flow must move to a private owner. | **Stricter** or as strict. |
| `CheckedCatalog::EndQuarantines` no longer required a record. | **Looser**; since restored. |
| `CheckHairpin` requires one epoch for both halves, and the audit has its long pause of a worker again. | **Stricter.** The simulator still requires no hairpin packet to arrive. |
| A dry run's numbers differ from the later write's; flow lines have a checksum; an AWS import with omissions is first refused. | **As strict** or stricter. |
| `GetMinShardEpoch`; a hairpin's drop reason. | **As strict.** |
| `LaggingTenantTest`'s random edits begin with 4,000 addresses. | The same assertions, but **less coverage**: no small tenant's snapshot. |
| The model drops no held SYN-ACK and assumes no delay after a reboot; the pin model; the test of 2% loss within 200 ms. | **Stricter.** |
| The model's liveness check allows a round trip for an override's replication. | **Looser**, and justified. |
| The audit and the simulator excuse an open while two of its holders are unavailable. | **Looser, and not accepted:** it hides [fix5-two-dead-holders-stop-opens](bugs/fix5-two-dead-holders-stop-opens.md), and the audit's excuse also covers outages that do not overlap. Restore both with that fix. |
| The simulator counts a deferred holder's TCP copy. | **Stricter** overall, but any SYN-ACK after a deferral excuses a lost copy. |
| `ConnectionThatALaggingPreviousHostOpens...` connects before its partition; `RunRounds` waits for each thread. | **Less coverage.** |
| The manual: only the sender's network and its routers' subnets and routes keep a packet inside; a flow other than TCP leaves its outside peer for a private owner. | **Narrower** promises, which the reviewer would accept. The first is a known issue. |
| The simulator requires an undelivered open only if its conditions hold for 400 ms, and no restore from a holder that an earlier table deferred. | **Looser, and only partly justified.** The 400 ms apply even if no holder is late, which widens the excuse above; narrow them with that fix. The second exemption also applies while a witness is readable, so liveness does not test that such a connection resumes. |
| The simulator's IDs begin with the tenant. | **As strict.** It avoids the new 409 `DeviceNameInUse`. |
| `test_device_ownership.py` replaces the test of a shared device name. | **Stricter.** A collision between two projects that 0.4.0 stored is tested only by one within a project. |
| The Nova test awaits each plug and unplug event. | **Stricter.** |
| The pong's flags. | **Not reviewed.** |

## The checks of late holders, restored

By the developer (a model) who fixed [fix5-two-dead-holders-stop-opens](bugs/fix5-two-dead-holders-stop-opens.md).

| Change | Verdict |
| --- | --- |
| The audit's `may_await_holders` and its case `("kill", 4, False, False)`. | **Restored** to 0.4.0's. |
| The simulator requires an open between hosts, however many holders are down. | **Restored** for holders that stay down. Of two unavailable holders, one that fails or returns during the wait still excuses it: without that, `workers` 35 failed, where two were wiped 0.26 s apart and the open rightly waited for each one's refill. |
| An undelivered open's conditions must hold for 400 ms only if one of its holders is unavailable. | **Narrowed.** It may then wait 0.3 s, and a later fault may overtake it. |
| A copy at a holder that an earlier table deferred must restore its connection if every holder is available. | **Narrowed.** With only some, the oracle does not know whether a witness is among them. |
| A SYN-ACK excuses the loss of a deferred copy only if it came after the entry, and a pin has taken the copy's place. | **Narrowed.** |
| Such a SYN-ACK may be for another remote port, and also excuses that copy when its holder is delisted. | **Looser,** for [`recovery` 745](simulator.md#new-seeds-on-040). Not reviewed. |
| An overtaken datagram may have the translation of an assignment that has ended. | **Looser,** for [`gateways` 7101074](simulator.md#new-seeds-on-040). Not reviewed. |

## The last changes for 0.5.0

By a reader (a model) who wrote none of them, and ran nothing. These rows settle the two above that are marked as not reviewed.

| Change | Verdict |
| --- | --- |
| 2548037a: `test_connections_of_one_vm_use_every_worker` passes if one of eight samples, each from a new attachment, gives every worker 5% instead of 2.5%. | **Looser, and not accepted.** The former test was wrong, since the balancer may empty a preempted worker. But this one repeats until it passes, so a balancer that gives up a worker in most runs goes unnoticed. It still catches a steering that never reaches one. Counting each queue's packets instead of each worker's would need no repetition. |
| 9e0c5791: at a change of placement, the simulator forgets a deferred holder's TCP copy after any later SYN-ACK on its tuple. | **Looser, and not accepted as it is.** A real override justifies it, which is limit 6. But unlike the excuse for a deletion it needs no pin, so a repeated SYN-ACK that overrode nothing also hides "a responsive holder was delisted unread". Stray SYN-ACKs do not count. |
| 9e0c5791: the audit's `may_await_holders`. | **Restored:** `traffic_checks.py` equals 0.4.0's. |
| 9e0c5791: `MayAwaitSeveralHolders`, `MayHaveLateHolder`, `inherited_sources` and `has_left_pin`. | **Stricter** than the state before. **Looser** than 0.4.0, with the design: an open now waits for late holders. With two unavailable, the excuse covers any that is not down throughout, also one that is only being refilled. |
| ab12588f: an overtaken datagram may have another translation. | **Looser,** rightly. TCP and datagrams that were sent later are judged as before, and the address must still pass `CheckPolicy`. `IsIntact` is also false for an assignment that began after the open, so that one is excused too. |
| `SnatLargeTest.IndexIsRebuiltInSlicesAndWholly` requires the reply at once, and shows the slices by a waiting open. | **Changed with the switch,** rightly. The whole index is still checked. The table is small enough for one call of the priority scan, so the test neither bounds that scan's slice nor has a reply that waits. |
| `DetachedDeviceIsNotReadAndThenClosed` waits for the close. | **As strict.** Another thread closes now. Nothing may be read, and every socket must be closed. |
| `test_pause_between_the_gate_and_the_send_delivers_nothing` waits for its count. | **As strict.** A frame counts as voided only when it is dropped, after its second verdict, so a late delivery would leave the count at 0. |
| `test_a_recovery_keeps_the_cluster_version_while_a_host_is_down` lost its mark, and waits for the version. | **Looser** than the expected failure, which required the version at once. It catches the wait of 10 minutes. The second that remains is a known issue, **now without a test**. |
| `conftest.py` ignores one Go panic after etcd has logged its own removal. | **Looser,** rightly: the pattern for sanitizers had matched it by chance. Their reports, and any other panic, still fail. |
| `test_datagrams_that_waited_in_a_device_do_not_pass` starts its program before the fault. | **As strict.** The datagrams are still sent during it. |
| `test_batch_of_a_paused_worker_survives_an_unrelated_edit` lost its mark; `test_bench.py` and `test_project_appears_once_on_its_first_use` gained assertions. | **Stricter.** |
| `test_fleet.h`, `VmOutputTest`, `ZoneStatusTest`, `LateReplicationTest`, `test_slow_vm.py` and `test_translation.py`. | **As strict.** Only interfaces and fixtures changed. |
| The mutant `drop_one_frame_on_change` matches another line. | **As strict.** It is at the same place in `DeliverPacket`. |
| The benchmark reports `unproved_losses`. | **As strict.** It excuses nothing, and no workload changed. |
| `.ci/run` pipes each stage, and `tests/xdist_scheduler.py` replaces `--dist loadfile`. | **As strict.** `pipefail` keeps each exit code. The scheduler only groups tests, so all run. More open bugs' scripts run at once, and one whose set-up fails is skipped, as before. |
| 31 scripts left `tests/open_bugs`. | **Each has a regular test,** which its journal file names. Most of those run in memory, where the script ran real processes. |
| Before those: `switch_node.cc`, `profile.h` and `scenario_test.cc`. | **Stricter.** Two profiles with handovers keep their originals' limits, and a handover excuses no lost policy. Four scenarios are new. |
| `edge_editor.h`: a disabled router ends no assignment. | **Stricter.** Its connections must resume, and pass nothing meanwhile. |
| `tests/model`: deferred TCP entries count until an override, the exemption for a held SYN-ACK is gone, and so is most of that for an address pair's pin. | **Stricter.** Eight variants are new, and every earlier one must still be caught. |
| `tests/model`: more rounds for deferred holders, and a restart may lose the host's own deferred entry. | **Looser** only for entries that 0.4.0's model had given up altogether, and for the round trip that an override needs. |
| `catalog.py`: seven mutants follow their code, and two are new. | **As strict.** Each breaks the same rule, and keeps its test or profile. |

The manual's promises, beside 0.4.0's:

| Sentence | Verdict |
| --- | --- |
| Hairpins need one epoch; limit 4; the pin of an address pair. | **Stronger.** |
| The 100 ms hold on saturated links, but connections that open as a link fails count as new. | **Stronger** for saturation. The exception is **new in writing**, and only a wait of every open would remove it. It is now a known issue, without a test. |
| A flow other than TCP leaves its outside peer for a private owner. | **Narrower** than the external P2, rightly: [keeping it outside](bugs/edge-udp-flow-stays-outside-after-route.md) broke the promise that packets for a private destination stay inside. One had to yield. |
| Only the sender's network and routers keep a packet inside. | **Narrower,** and [no breach of P4](bugs/edge-disabled-interface-leaks-private-traffic.md). It is a known issue again. Its test requires today's behaviour. |

## The override's pin

| Change | Verdict |
| --- | --- |
| At a change of placement, a later SYN-ACK excuses a deferred holder's TCP copy only if some switch has a pin of that port and key with an admission epoch from the deferral on. | **Stricter** than 9e0c5791, which was not accepted above: such a pin is the override itself. No seed failed because of it. Not reviewed yet. |

## A previous host's override

| Change | Verdict |
| --- | --- |
| A TCP reversal by a previous host voids the copies of the deferrals that it has applied, as one by the current host does. | **Looser,** for [`zones` 344](simulator.md#three-seeds-after-a-change-of-timing). Justified, says a second reader (a model), from the code alone. [Deferral](../docs/placements.md#deferral) voids such copies whichever table recorded the handshake. The exception needs a reversal on a host that is still listed, and covers only TCP and the deferrals up to its applied epoch. The scripted test checks both verdicts by packets, after a wipe. |

## The loosened checks of 0.4.0

A list of checks that might hide a fault was made for 0.4.0. A reader (a model) who wrote none of them compared each with the code of 0.5.0, and ran nothing.

| Check | Verdict |
| --- | --- |
| 3721b44c: the model dropped a held SYN-ACK. | **Restored,** with [the fix](bugs/held-syn-ack-replaces-connection.md). Only a VM's reboot drops held packets. |
| a7b97e5a: the audit's shorter pause of a worker. | **Restored.** The pause again follows a timeout of the metrics. |
| 794c2b04: the model assumed a delay after `binding:rebooted`. | **Restored.** [The controller makes that delay](bugs/known-rebooted-vm-returns.md), and the variant `early_return` omits it. |
| 794c2b04, 9a855542: deferred copies did not count. | **Restored** while a witness is left. The rest is limit 4. |
| 0bcfa729: 1 s instead of 200 ms under loss. | **Restored** in `ReplicasKeepUpDespiteRandomLoss`, beside the later form. |
| 183768fe: a zone's partition pauses its etcd member. | **Still hides** a running member in the minority, and its gaps in edits. The admissions after 2.4 s used current rules, since that controller could still write. |
| bd76e0c5: the redundancy gauge. | **Still hides** a slow refill of dead hosts' ports. The sampler reads only `switch_missing_holders` and `switch_restoring`. |
| c725db61: `needs_relay`, and `may_have_been_unpinned`, which is never cleared. | **Still hide** a loss in the first 2 s of a switch without a relay, and a needless wait. Both concern only liveness. |
| b73caab1: a held packet may pin for 10 s. | **Confirmed** as far as the switch may hold it: only beside a restore or an unavailable holder. It **still hides** a wrong receiver where the switch gave up after 2 s. |
| 1a77990: `an open left no entry`. | **Still hides** the three untraced seeds. The excuse needs a repeated SYN-ACK, and the verdict and route are judged. |
| 9df3a5a2: closed external flows. | **Still hides** a lost or retranslated FIN or RST: `may_have_expired` is set before the first is sent. |
| 3fc90bf7: a restored share of 1.5%. | **Still loose.** The manual's measured share is 8%, so the former 5% should hold again. |
| `slow_machine`; 9f7732d3: `region`'s load. | **Still hide** any loss at the slow hosts, and faults at the full packet rate. Those runs prove leases and edits only. |
| 97a63980: `cut_off_host_admitted`. | **Confirmed** as strict for connections, since the SYN-ACK is judged. One SYN that is held and passed late between machines goes unnoticed. |
| 4ded47ac: a gratuitous ARP across a kill. | **Restored** for a long kill: `switch_down_for_12_s` has lost its mark. Nothing tests one that waits in the device's queue across a short kill. |
| 44a7100c: a SYN-ACK after the server's wipe. | **Confirmed.** Two cases lose the server's entry, and three restore it. Each requires the wrong number's drop, the deny and the delivery. |
| 73a22e85, 3bfc7599: mutants that other tests catch. | **Still hide** whether the simulator would notice a lagging tenant's wrong gate, or a denied packet after a snapshot. Unit tests catch both mutants. |
| affd221b: the fuzzer accepts a denial of any address. | **Confirmed.** A denial claims nothing, and every other announcement is checked as before. |
| c5ac19ab: a gateway counts as avoided only while it is silent. | **Looser,** rightly: a host may choose a gateway that has just answered. It excuses only a loss. |

## The last fixes for 0.5.0

By a reader (a model) who wrote none of them, from the whole difference of the tests since 5c77c6e3. It ran nothing. Tests that only gained cases, assertions or helpers are not listed.

| Change | Verdict |
| --- | --- |
| 9bd74c0a: the test of an owner's closed entry lost its mark, and a case for an open entry got it. | **Stricter.** `FloatingIpTcpTest` keeps its scenarios. |
| 63d2222e: `FormerHostsPhaseShortensNoTimeout` replaces `UnfinishedHandshakeExpiresAfterAMigration`. | **Looser,** rightly: that fix [caused a worse bug](bugs/stale-opening-phase-ends-connection.md), and was undone. Its script is a strict expected failure again. The new test requires the open bug's timeout, so an exact fix must change it. |
| b913ed9e: the oracle forgets a deferred copy only beside an override's pin. | **Stricter.** It adds a condition to the excuse, and settles [the override's pin](#the-overrides-pin). |
| 30decbc2: a neighbour's allocation succeeds beside a background one. | **Changed with the API,** and as strict: three exact addresses differ, and the subnet's deletion is still locked. |
| db714f7a: three tests repeat their set-up or force an election instead of skipping. | **Stricter.** Only a missed trigger is repeated, and the assertions follow the last round, whose drop count covers all. |
| dee903aa: two tests expect another owner's challenge ACK to pass. | **Changed with the switch,** rightly: [the drop was the bug](bugs/known-new-owner-syn-times-out.md). It needs the client's SYN to that owner, and both still check the RST's receiver. |
| dee903aa: `known_new_owner_syn_times_out.py` lost its inbound case. | **As strict.** That case is fixed and has a unit test, and the other still fails the script. |
| Six expected failures lost their marks: three of a floating IP's owners, a datagram in the underlay, a former owner's epoch, and a relay's restart. | **Stricter,** with the same triggers. The last bounded a duration on real processes, and was replaced (993749fa). |
| 19 scripts left `tests/open_bugs`, with three harness files. | **Each has a regular test,** which its journal file names. Those of UDP fragmentation offload skip before Linux 6.6, and what remains of that bug is expected to fail. |

The manual's promises, beside those of 5c77c6e3:

| Sentence | Verdict |
| --- | --- |
| A router answers pings to "an interface or a SNAT address" instead of "any address". | **As strong.** It has no others, except floating IPs, which are their VMs'. The sentence says "any address" again. |
| A cluster must be restored once in 2^38 resources instead of 2^39. | **Narrower,** and true: the next bit marks assignments. |
| A guest that may claim an address is not told of its new owner. | **Not accepted.** It described a regression: such a guest kept a dead next hop. 97bcb305 fixed that, and removed the sentence. |
| A fixed IP receives only at the port's own MAC address; a unicast DHCP request is answered only at the current server address. | **Not accepted.** Both described regressions as intended, and 97bcb305 rewrote them with their fixes. |
| A DHCP reply omits routes beyond the client's maximum size. | **Justified.** The client would discard the whole reply. |

## Replaced by their author

| Change | Reason |
| --- | --- |
| `test_connections_of_one_vm_use_every_worker` takes one sample for each address family. It queues a segment of each of 768 connections while the switch is paused. Each queue must get half of its even share, every segment must arrive, and each worker must read a whole batch. | The former one repeated until it passed. The balancer can move a queue only after its first worker has read a batch, so load cannot change the result. It no longer shows that workers keep their queues under a lasting load. |
| Two `HairpinTest.QueuedFrame*` tests have their sender in another tenant. | They test the query. Within one tenant the receiver now denies without one, which a new test shows. |

## The fixes of those fixes

By the reader of [the last fixes](#the-last-fixes-for-050), up to 9a1450f2. These rows also settle the two above.

| Change | Verdict |
| --- | --- |
| dd50e1e5: `test_connections_of_one_vm_use_every_worker` takes one sample. | **Stricter,** and accepted in place of 2548037a: it repeats nothing, each queue needs half of its share, and every segment must arrive. No test now shows the spread under a lasting load. |
| 9b02d3d2: two `HairpinTest.QueuedFrame*` tests have their sender in another tenant. | **As strict** about the query. A new test has the denial within one tenant, but none has the address's next owner there: **less coverage**. |
| 993749fa: a relay's restart is tested behind slow links, without its own time limit. | **As strict** about the cause: a relay's copy takes over 90 s, and the wait ends after 30. It also checks the epoch. The 4 s are no longer checked, which belong in a benchmark. |
| 97bcb305: two tests of the upgrade count disabled interfaces instead of routers. | **As strict.** The raise now sends other routers too. The exact counts remain. |
| 788acaaa: `operator-restore-fences-slow-host` left `tests/open_bugs`. | **Replaced** by a count of update bytes, whose case `changed` is expected to fail. It has no slow link, so it shows the cause and not the stall. |
| 9a1450f2: `LeafStaysWithItsUpstreamWhileAllRelaysHaveLongTurns` is an expected failure. | **Looser,** rightly: its fix caused worse bugs and was undone. The trigger and the check of the leases remain, and it is a known issue. |
| 30af78cd: `GatewayThatCannotReachAHostSendsThroughAnother` allows 1 s instead of 500 ms, and 220 ms instead of 1 s for the detour's end. | **Looser** at the start, as [that fix's cost](bugs/resumed-gateway-uses-stale-detour.md), and **stricter** at the end. Nothing checks the manual's 0.6 s. No release had detours. |
| d74ccf20, 83f54432, 97bcb305: fixtures gain options, two set-ups became helpers, and a DHCP renewal has a second case. | **As strict.** The defaults and the assertions are the same. |

| Sentence | Verdict |
| --- | --- |
| Opens wait for silent holders in two other zones until they are delisted. | **Narrower** than 0.4.0, as the cost of a fix for lost connections. It is [a known issue](bugs/two-dead-zones-stop-opens.md), and the guarantees cover the loss of one zone. |
| A busy controller that most others do not reach delays requests for 0.5 s, also if they are down. | **A new cost,** within the 1 s of the failure table. Beside dead standbys it gains nothing. |
| A detour begins after about 0.6 s instead of three pings. | **Narrower** than an unreleased sentence, as above. |

P1 to P4 and the failure tables are unchanged, and the guarantees have no new exception.
