# Changing the relay set without a restart

## Problem

A root lease rests on two majorities meeting: the one that acknowledged an epoch to the controller, and the one that
answers a relay's head query. With a fixed set they always meet. Once `put_relay_set` can change the set, a relay that
has missed the change counts a majority of the old set while the controller counts one of the new. Two changes are
enough to make them disjoint: from {0, 1, 2}, add 3 and then remove 0 and 1. Relays 0 and 1 are still "two of three",
agree on an old head, and would renew leases for it for ever while {2, 3} commit denies. That breaks P3.

## Rules

1. A change adds or removes one relay, and is written only after the previous change has committed
   (`Replicator::CheckRelaySetChange`).
2. The controller commits with a majority of the set at its own head, committed or not.
3. A relay counts a majority of the set at its own head, and includes its own head in the root's epoch.
4. Each answer names the set at the answerer's head. It is not counted if that set differs from the asker's, unless the
   answerer's head is lower (`RootFinder::HandleRelayAnswer`). Votes already counted are dropped when the set changes.

## Why that is enough

Let the sets be C0, C1, ..., with Ci written at epoch ki. Take a root whose epoch is M, and let Ci be the set at M. By
rules 3 and 4 the voters are a majority of Ci, and none has a head above M. Suppose that N > M committed before the round
began, under a controller whose set was Cj. Its head was at least N, so j >= i.

- If j is i or i + 1, the two sets differ by at most one relay, so their majorities share one. It holds N, and so its
  head is above M: a contradiction.
- If j > i + 1, then by rule 1 k(i+1) was committed, under Ci+1, before k(i+2) was written. k(i+1) > M, so the first case
  applies to that epoch.

A relay that restarted in between does not vote until it has caught up to an etcd write, which is at or after N. A new
relay is in the same state, and only members are connected to by a controller, so it cannot vote before it is added.

These are the rules of Raft's single-server change. The known flaw in those needs two leaders with different uncommitted
changes in their logs. That cannot arise here, because a record reaches relays only after etcd has ordered it.

## A member is a process, not a name

The argument assumes that a name has one process. A second reading found two ways around that, both of which break P3.

- **A changed address** passed rule 1, since no name came or went. But {A, B, C} and {A', B, C} have the disjoint majorities
  {A, B} and {A', C}, and nothing stops A. Such a change is now refused; remove the relay, then add it.
- **A name that is added again** while its removed process still runs. That process fills its gap from B, finds its name in
  the set, and counts its own vote with B's. Now a relay stops voting when its own entry changes, until a controller
  confirms it again, and a controller connects only to the set's address. Answers also carry the addresses, so that rule 4
  tells the two sets apart. `FailureTest.RemovedRelayDoesNotVoteForItsSuccessorOfTheSameName` fails without these.

A switch that was down while all relays were replaced had the opposite problem: its cached set overrode its updated
configuration, so it never found a relay. It now tries the configured ones too, last and only until its first update, so
that dead addresses never lengthen a failover.

## Options not taken

- **Joint consensus** (a majority of both sets for the change itself) would allow any change in one step. A controller
  that takes over would have to know the previous set and whether the change had committed, which a checkpoint does not
  record. One at a time needs neither.
- **Comparing the epoch of the last change** instead of the names. A relay that loaded a snapshot does not know that
  epoch. Names also cover a relay whose configuration file lists another set than its peers' files do.

## Cost and evidence

A relay that lags behind a change makes no root until it has filled its gap, which takes one root interval of the 1.8 s
that its last lease has. A new relay grants nothing until the change that adds it is in the log.

`FailureTest.MajorityOfAnOldRelaySetMakesNoRoot` is the scenario above. `FailureTest.WholeRelaySetIsReplacedOneAtATime`
and `tests/e2e/test_relays.py` replace all three relays under edits with no lapse of a lease.
