# Adding and removing controllers and etcd members

## Problem

The members and controllers were fixed when a cluster was created. A machine could be replaced only by one with the same address.

## Adding a member

Nothing new was needed: a member with an empty disk already [joins as a learner](etcd-member-recovery.md), and is promoted once it has caught up. It now also
passes etcd the members that its own configuration lacks, since etcd refuses an incomplete list.

## Removing one

That same recovery undoes a plain `member remove`: the member finds itself unlisted, takes that for a lost disk, and joins again. A controller is not listed anywhere, and any
one with a certificate may take over.

| Option | Outcome |
| --- | --- |
| stop the node first, and trust that it stays down | a machine that was dead during its removal returns with its old directory. Not built. |
| revoke its certificate | etcd would need a revocation list on every member, and a restart. Not built. |
| a list of members in the policy log | the log is in etcd, and a restore would bring back an old list. Not built. |
| **a key `removed/NAME` in etcd** | A member reads it, through a quorum, before it joins. Every member removes a listed one that has the key, so a join that raced with the key is undone. Names are never reused, so the key is permanent. |

A controller writes the key, after checking that a majority of the remaining members answer. A leader hands over before it is removed, and a removed controller does as at a planned stop. Both
then stay up and unhealthy, because systemd would restart a process that exits every 50 ms.

At first a running member was simply removed. etcd 3.4 then shuts itself down, and once in CI it panicked on a read that was in progress. The member now kills its etcd first, and the others remove it once it is silent.
If they have no majority without it, as with two members, it removes itself and kills etcd right afterwards, which leaves a short window for that harmless panic.

## The others' lists

| Option | Outcome |
| --- | --- |
| restart the members in turn | With one of three dead, a restart stops edits, and a member whose list has four waits for three. So only the maintenance process rereads the list; etcd has the membership in its log. |
| controllers follow etcd's member list | their calls, hedges and statuses are all by index in that list. Not built: a restart in turn already takes about 40 ms from edits. |
| **controllers restart in turn** | In a deployment the operator can forget that, and two replacements later a controller would know no member. So the next change is refused, and `status` says why. |

## Tests

`tests/e2e/operations/test_control_plane_membership.py` replaces all three members, and all three controllers, while four threads edit, and compares the store with the acknowledgements. It also replaces a dead machine
of a deployment, which then returns with its disk and wiped. The pauses of edits were not timed.

An independent tester (a model) tried 14 combinations with lost and old disks, interrupted commands, and five, one and two members. No acknowledged edit was lost. One failed: members of 0.3.0 ignore the key, so a removal timed
out and would have taken effect at their upgrade. It is now refused unless every member that answers runs this release.
