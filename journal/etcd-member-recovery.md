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

A false alarm costs one rejoin, except when it hits a majority at once, as when a whole cluster directory is copied. So a
waiting supervisor answers 503 on its peer port, and when every member is present and the trusted ones are a minority,
the copies start. An empty disk never does.

What remains is a block-level rollback with no other member serving, or of less than a second. The layer above covers
most of that: an acknowledged edit is also on a majority of the relays, and the controller copies missing records back.

## Details that the source or a trial decided

- `--strict-reconfig-check` refuses to add a member for 5 s after any peer connects, so it is off. A member removes only
  itself, while it is down, and only after a write through the others has proved their quorum.
- With a nearly empty database, a wiped member voted again 0.29 s after its supervisor started (34 ms to be removed and
  re-added, 195 ms to start, catch up and be promoted).
- etcd cannot bind its outgoing peer sockets, so on one machine they all come from 127.0.0.1 and its check of the source
  address against the certificate must be skipped. The DNS names `etcd-peer.epochwall` and `etcd-client.epochwall` take its
  place. Without them any switch's certificate could have written the log.
- `quotaApplierV3.Txn` (etcdserver/apply.go) applies the transaction that crosses the quota and then reports "no space".
  So that error does not mean "no effect", and the store reads the head after a barrier to find out.
- With the alarm raised, a request without puts still passes through Raft. A deletion of a missing key is therefore the
  barrier that keeps reads and root leases working on a full disk.
