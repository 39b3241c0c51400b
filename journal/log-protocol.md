# One key decides who writes, what is read and when to take over

## The problem

Three controllers share a log in etcd. Edits must resume within 1 s of losing any node, no epoch may name two contents, and
no response may be stale or reveal an uncommitted epoch. Debian's etcd can serve a stale linearizable read after a pause,
its watches can lose events, and it reports a lost proposal only after seconds.

## Decisions

**No etcd lease or election.** A lease's time to live is whole seconds, and holding it proves nothing after a pause. Every
write compares and replaces the key `head`, which also names the writer. The comparison is by value, not by revision: a
value is known before its write returns, which later made pipelining possible. A random `write_id` keeps two different
writes from producing equal heads.

**Unknown outcomes are not resolved, only repeated.** Both branches of the transaction return the head. If it is the
write's own, one of its attempts was applied. That makes it safe to send a slow write to the next member every 50 ms.

**Reads cost a write.** A read is answered once a write that began after it has succeeded. Under load it shares a write
with edits. Asking the relays instead would be faster, but would put a second freshness argument beside the first for
requests that are not on the critical path.

**Standbys poll** every 40 ms with a range read, and ignore a head older than one they have seen. Only a write's result can
convince them that etcd went back in time.

**Out of space, every controller may be active.** A rejected write that found the head unchanged confirms the catalog as
well as a successful one. So reads and root leases survive even a restart of all controllers on a full disk.

## Failure detection

A head that stands still may mean a dead controller or an etcd election. Taking over in the second case would undo the
edits in flight. So a standby first proves with a barrier write that etcd works, and then waits 150 ms more.

That puts an election and the grace period in sequence when one machine holds both leaders. Longest gap between
acknowledgements, 300 edits/s, `bench/control_plane.py failover`, load average 85 to 135 on 32 cores:

| Fault | Grace period always (two runs) | Skipped when the forwarding link is silent too |
| --- | --- | --- |
| kill / pause the etcd leader | 324, 374 / 429, 284 ms | 322 / 316 ms |
| kill / pause the active controller | 455, 645 / 471, 577 ms | 348 / 412 ms |
| kill / pause both, and a relay | 834, 894 / 592, 842 ms | 536 / 672 ms |

The link's silence alone never causes a takeover, or a cut between two controllers would make them depose each other. A
controller that was deposed while alive doubles its own grace period for 10 s, in case the cause is a computation that every
successor repeats.

## What was wrong at first

- A controller cut off from the relays but not from etcd kept its heartbeat. It now sets `requests_takeover` in the head.
  The first version relied on the relay links' 1 s timeout and took 1.2 s in virtual time; it now counts relays heard
  from in the last 250 ms.
- After its 18th attempt a write waited for the last attempt's timeout, so an election longer than 0.9 s would have cost 3 s.
  It now reports an unknown outcome at once, and starts again.
