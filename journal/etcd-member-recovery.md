# How an etcd member knows that its disk is old

## The problem

Raft assumes that a member remembers what it acknowledged. Suppose A and B commit an edit while C is down, B then comes
back with last night's disk, and A is down. B and C elect a leader that lacks the edit. etcd 3.4 has no defence: it
cannot tell an old disk from a current one, and a member with an empty disk cannot start at all until it is removed and
added again. Yet after a power loss all three members must start from their disks with no quorum to ask.
`test_a_member_that_forgot_its_writes_does_not_vote` is this scenario, with the relays and controllers killed too.

## Options

1. **Always rejoin as a learner when the others have a quorum.** It needs no detection. Rejected: every ordinary restart
   would leave two voters, so a second failure during a rolling restart would stop the cluster, and a second disk loss
   would need manual repair. It also does nothing for the scenario above, where there is no quorum.
2. **Without a quorum, wait until all three are present, and start the longest log first.** Safe against one old disk,
   but a power loss that one machine does not survive would never recover. Rejected.
3. **Ask the other members what they last heard from this one.** In the scenario, C was down and knows nothing. No
   protocol among B and C can tell this case from a harmless one, so some evidence must be local.
4. **A counter outside `state_dir`.** It breaks the rule that `state_dir` holds all that a node remembers, and a copy taken
   since the counter last moved passes.
5. **Evidence in the file system (chosen), with option 3 as a second check.** `disk-stamp` holds its own inode number
   and creation time. `cp -a`, `tar` and `rsync` cannot preserve a creation time. The file is replaced every second, so
   writing an old copy over it in place is caught too. It also holds a counter that is published in etcd after it is
   synced; a member whose counter is below the published one has gone back in time, which catches block-level rollbacks.

A false alarm costs one rejoin, except when it hits a majority at once, as when a whole cluster directory is copied. The
next section covers that.

A member with its own files at first started at once if nobody answered. So a VM snapshot that booted before its network
was up went unnoticed. It now waits until a majority is reachable, which costs nothing, since it could not serve alone.
That left a block-level rollback when no reachable member is serving, and one of less than a second: see
[the last section](#rollbacks-that-no-serving-member-can-reveal).

## A majority of the disks are empty or old

### What cannot be automatic

Three machines each run a member, a controller and a relay. C is cut off. A and B commit and acknowledge epoch N + 1, and
then lose their disks and their memory. When the partition heals, C sees exactly what it would see had there been no edit.
Continuing would silently drop an acknowledged edit and give N + 1 a second content, while switches enforce the first. It does
not help that C was the leader, or the active controller: A and B can elect others without it. So this case is refused with
its cause, and the operator's override ends in a restore, which raises the generation.

The same argument applies to two *copies* that are provably outdated. Others look like directories that were moved while stopped. There the choice
went the other way, since moving a directory is an ordinary operation and two stale copies with restarted relays are not.

### What can

If every relay still votes and all have one head, that head covers every epoch that was acknowledged or reached a switch: a
restarted relay cannot vote again without an etcd write. A majority of the relays would cover the acknowledged epochs, but
not one that a single relay passed on. Every controller must answer too, because a paused one may hold a record that it wrote
to the lost disks and has not sent yet. The evidence is read from `/metrics`. That is not authenticated, but it can only lift
a refusal after two members have said over mutual TLS that their disks are empty. Silence never counts as empty.

The check and the controller's copy are about a second apart. Losing every relay in that second loses the edits, as it would
have a second earlier, but without the refusal.

| Option | Outcome |
| --- | --- |
| Restart the survivor with `--force-new-cluster` | Not built. A running survivor's process ID is etcd's, so something would have to restart it; `restartAsStandaloneNode` drops the log beyond the last stored commit index; and with five members the other survivor is thrown out. |
| Start every copy (the first version) | Two old copies are a quorum by themselves, and can elect one of them while the current disk runs beside them. Found by reading; in one trial the current disk happened to win. |
| **Start just enough members for a bare majority, newest disk first** | Chosen. That majority needs every running member's vote, so the longest log wins. A member with no log and `--initial-cluster-state=existing` takes over the ID that is listed for its URL, so an empty disk needs no membership change and the survivor no restart. |

### What random double faults found

Each round wiped two members, or gave them old copies, 0 to 0.6 s apart, under edits.

1. **6 of 6 runs stalled within 5 rounds.** A copy from before its member's last rejoin has an ID that the cluster has removed,
   and etcd exits on it. The stamp now holds the ID, and such a copy counts as empty.
2. **Then 2 of 6 runs of 12 rounds.** A joining etcd reads `/members` from the first peer that answers. A learner that lost its
   leader half-way through the log answers with a membership from the past, for ever, and the joiner exits. etcd offers no way
   to choose the peer. A member without data now catches up in a child process, and starts again if that exits or if the quorum
   is gone for 2 s.
3. **Then 96 of 96 rounds passed,** with every acknowledged edit present under its epoch. Edits resumed a median of 2.6 s and at
   most 7.1 s after the second member's start, on a loaded machine. With a log long enough to need a snapshot it took 2.1 s,
   three times out of three.

## Half of the rejoins took 6 s

The audit's fault runs showed two groups of rejoin times, 0.5 s and 5.4 to 5.9 s, although the snapshot always arrived within
0.4 s. A second failure in that interval stops edits. The 0.29 s below had hidden it, since a log of fewer than 2,000 entries needs no snapshot.

The first explanation was that the final etcd process sends its publish request before it has a connection to the leader. The
logs refute it. In the one run that looked so, a second member was down, and the request completed as soon as the quorum
returned. In every other slow rejoin it is the **first** process that logs `failed to publish`, 5.4 s after it finds the leader, and a
run from before the child process existed has the same delay. The cause, inferred from that order of events: the learner proposes
its request as soon as it knows the leader, the leader commits it and then takes the snapshot, and so the learner never applies
that entry by itself. `EtcdServer.publish` waits for exactly that, and retries only after the request timeout.

| Option | Outcome |
| --- | --- |
| Promote while the child process serves | Not built. The child is the process that waits, and a voter would then be restarted. |
| Restart etcd if it has not published after 1 s | Not built. A large snapshot needs longer, and would never finish. |
| **End the child once its own `/members` lists its new ID as a learner** | Chosen. It has then applied the log up to its own addition, which is all that the child is for. The final process needs no snapshot, so its request completes. |

The condition for promotion is unchanged: the final process must have applied its own publish request.

| From `node start`, under edits, after 7,500 entries, at load 100 on 32 cores | Runs | Over 5 s | Mean | Maximum |
| --- | --- | --- | --- | --- |
| Wiped member votes, before | 24 | 11 | 3.45 s | 6.67 s |
| Wiped member votes, after | 24 | 0 | 1.26 s | 1.57 s |
| Ordinary restart is healthy | 18 | 0 | 0.50 s | 0.61 s |

Of 21 restarts after 7,500 missed entries, 15 needed a snapshot and none lost its request. Nothing excludes that, there or when an empty
member completes a quorum, but both are voters from the start: only the client port would open late.
`test_etcd_snapshots.py` fails without the change.

## Details that the source or a trial decided

- `--strict-reconfig-check` refuses to add a member for 5 s after any peer connects, so it is off. A member removes only
  itself, while it is down, and only after a write through the others has proved their quorum.
- With a nearly empty database, and before it caught up in a child process, a wiped member voted again 0.29 s after its supervisor started (34 ms to be removed and
  re-added, 195 ms to start, catch up and be promoted).
- etcd cannot bind its outgoing peer sockets, so on one machine they all come from 127.0.0.1 and its check of the source
  address against the certificate must be skipped. The DNS names `etcd-peer.epochwall` and `etcd-client.epochwall` take its
  place. Without them any switch's certificate could have written the log.
- For the same reason the loopback partition tests never cut a member off: Raft ran both ways over the connections that the
  member had opened. Go makes its own system calls and skips proxies for loopback, so neither `LD_PRELOAD` nor `HTTPS_PROXY`
  can bind them. The tests give each member a group ID and use source NAT on it. My first rules still let an edit through:
  NAT restores a reply's destination before the input filter, and a stream's data are replies.
- `quotaApplierV3.Txn` (etcdserver/apply.go) applies the transaction that crosses the quota and then reports "no space".
  So that error does not mean "no effect", and the store reads the head after a barrier to find out.
- With the alarm raised, a request without puts still passes through Raft. A deletion of a missing key is therefore the
  barrier that keeps reads and root leases working on a full disk.

## Reading the code against etcd 3.4.23

| Source | Finding |
| --- | --- |
| `pkg/flags/flag.go`, `pkg/transport/transport.go` | **Fault.** Every flag is also read from an `ETCD_` variable, fatally if both are set, and peers are dialled through `HTTPS_PROXY`. The environment is now filtered. |
| `etcdhttp/metrics.go` | **Fault.** One member's NOSPACE alarm fails every member's `/health`, so the rolling restart that raises the quota stopped at its first member. |
| `v3rpc/maintenance.go` | **Fault.** `Status.errors` also lists "no leader", which was taken for an alarm and could start a defragmentation just before a snapshot arrives. The changelog of 3.4.38 lists corruption from that overlap. A barrier now precedes it, which narrows the overlap and does not exclude it: see [below](#defragmentation-during-a-snapshot). |
| `EtcdServer.Process` | A message for another member ID is not ignored before 3.4.32, which can end a fresh learner. The catch-up is now repeated. |
| `isLearnerReady` | Promotion needs only 90% of the log. Waiting for the learner's client port (`<-s.ReadyNotify()`) is what makes it complete. |
| `EtcdServer.Txn`, `processInternalRaftRequestOnce` | A read-only transaction bypasses Raft, and a timeout does not withdraw a proposal. The code agrees: its barrier is a deletion, every error means "unknown", and every repeated write is conditional. The exception was a restore's chunks, which two restores could overwrite for each other; they now have a random offset. |
| `applyCompare`, `checkTxnRequest`, `checkIntervals` | A value comparison fails on a missing key (the code compares the version then); at most 128 operations (it sends fewer than 10); no put inside a deleted range. |
| `--max-request-bytes` | 16 MiB, against at most 12.8: a batch, a record of 8 MiB, and a chunk that ends in a row of 4 MiB. |
| `embed/serve.go` | With TLS, gRPC is served through Go's HTTP server, so the 5 s minimum between keepalive pings does not apply to the client's 1 s. |
| Changelog, 3.4.24 to 3.4.45 | The other fixes concern leases, watches, authentication, linearizable reads and revision numbers, on none of which safety rests here. |

## Rollbacks that no serving member can reveal

Two kinds of rollback lost acknowledged edits silently if the relays had restarted too: a block-level one during a power loss, and two
stale copies beside a lagging member. Each was really two cases, one in which a reachable disk held the evidence and nobody read it, and one without evidence.

The evidence is the published counter, and it was read through etcd's client port, which opens only after a quorum has formed. By then
the rolled-back member has voted.

| Option | Outcome |
| --- | --- |
| Start a bare majority, newest disk first, at every cold start | Not built. A rolled-back member could be in that majority, and the order says nothing when the current disk is absent. |
| Read the counters from etcd's database file | Not built. It needs a reader for bbolt, and the file lags the WAL. |
| A port on which the maintenance process answers | Not built. Every deployment would have to open one. |
| **Keep everybody's published counters in the stamp, and exchange them before etcd starts** | Chosen. The stamp is written every second anyway. |

A member that has started etcd is mute until its first quorum. So it starts only when every reachable member reports at least its
counters, and those store them. Without a serving member, a majority also waits 3 s for the rest: `epochwall up` starts all three within
milliseconds, and the first two would otherwise outrun the one with the evidence. That is the whole cost, and a cold start with
every member present does not pay it.

In the first version it sometimes did, which the audit found as 3.4 s without leases after a restart of every node. A member whose counters the others already had
started before they had surveyed it, and they waited for it as if it were missing. A member now also reports whom it has heard.

A copy below its published counter is *outdated*, and is as uninformative as an empty disk: its member acknowledged entries that it lacks. It
now completes a quorum only if no other copy can, and only with the relays' proof. This refuses one case that used to recover
correctly, two outdated copies beside a current member after the relays restarted. That member cannot know that it is current, by the argument above.

### What no protocol can detect

Let C stop at time 0, and let B's snapshot be from time 1.

| History 1 | History 2 |
| --- | --- |
| At time 1 everything loses power. A never returns. B and C start. | A and B commit an edit at time 2. Everything loses power, and A never returns. B's block device is set back to time 1. B and C start. |
| At time 1 everything stops. The directories of A and B are moved to other file systems. All start. | The directories are copied at time 1. A and B go on, and commit an edit. Everything stops, the copies are put back, and all start. |

In each row every disk that is read holds the same bytes in both histories, and every process starts with empty memory. So the members act
alike in both. History 1 must recover by itself: the first is the loss of one machine in a power failure, the second a documented operation. Hence history 2 recovers too, without
the edit, which then exists on no reachable disk. A counter outside the machine, or a hypervisor's generation ID, would tell them apart; neither can be assumed. The switches' policy caches
may show a later epoch, but need not, since an edit can concern no host. These two histories break the assumption that a majority keeps what it has synced or the relays stay up.

### A rollback of less than a stamp interval

Writing the test for it showed that this was not benign. The leader remembers what the member acknowledged, and its first heartbeat carries a commit index
beyond the member's log, at which etcd panics. It did so at every start until the leader changed, and the stamp looked current.

| Option | Outcome |
| --- | --- |
| Move the leadership at every restart, which resets what the leader remembers | Not built. It would pause edits at each ordinary restart. |
| Try etcd in a child process first | Not built. It doubles every restart. |
| **Record in the stamp that a start has not finished, and rejoin at the next** | Chosen. It covers any damage on which etcd exits, at the price of one failed start. A member that is killed during its start rejoins needlessly, and only while the others have a quorum. |

## Defragmentation during a snapshot

An open read transaction stops a defragmentation just before its rename, and `etcdctl snapshot save` into a pipe holds one. That makes
both overlaps deterministic (`test_etcd_defragmentation.py`).

| Overlap | Result on etcd 3.4.23 |
| --- | --- |
| The maintenance process defragments a full leader during backups and a wiped member's rejoin | Edits resume, and both backups restore. |
| A cut-off member defragments, and installs a snapshot meanwhile | **The fault is real.** The defragmented old database is renamed over the snapshot's. The member keeps running on the unlinked file, and panics at every later start. |

The first test's first version deleted the filler while the snapshot was held, and once saw no defragmentation. An open read transaction keeps freed pages in use, which is
the likely cause. It now frees them first.

The second needs a partition that begins between the barrier and the next Raft entry, since a later entry blocks the apply queue until the
defragmentation ends. It cannot give wrong data: the file's index is below the snapshot's, which etcd checks. The pending start now turns the panic into a rejoin.
