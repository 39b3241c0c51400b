# Placements in the log

A replica can be trusted only if everyone agrees that it has been kept up to date without a break. So the log lists each
port's holders. This entry covers the control plane's side; [placements.md](../docs/placements.md) has the result.
Options without a number were rejected by argument and not built.

## Where they are stored

| Option | Outcome |
| --- | --- |
| In the port, in the tenant's scope | Rejected. A failed holder would change 120 ports of as many tenants, each change would go to all of the tenant's hosts, and holders would need whole tenants. |
| In the cluster scope | Rejected. Every migration would go to 2,000 switches. |
| A scope for each host | Chosen. A failed holder costs three changes, each sent to about five switches. |

A migration moves a record between two scopes. No new mechanism was needed to make that atomic: a relay builds each update
from all of a switch's scopes at one epoch.

In the catalog they are rows of their own. Inside the port's resource, a holder's replacement would advance
`revision_number`, fail tenants' `If-Match` writes and fill their history.

`catalog_bench`, before and after this change alone, in CPU time. Each pair ran at the same time on one core of a busy
machine:

| | Before | After |
| --- | --- | --- |
| rule create or delete | 29.2, 34.7, 36.4 µs | 28.0, 33.8, 35.2 µs |
| bound port create or delete | 24.9, 21.3, 19.8 µs | 26.7, 22.2, 21.1 µs, and 50 more bytes of log |
| loading a checkpoint of 80,000 ports | 1.35, 2.00, 1.49 s | 1.35, 1.93, 1.57 s |
| exporting all snapshots | 0.41, 0.67, 0.56 s | 0.47, 0.75, 0.53 s |

A first comparison on different cores gave 24 to 34 µs before and 36 to 38 µs after for a rule. The difference vanished on
a shared core.

## Expiring a request

A cut TCP link delivers its messages when it heals, and switches' clocks are unrelated to the controller's. An epoch does
not measure time in an idle cluster, and a timeout at each hop misses the time spent on the links. So the controller's
heartbeat carries its own clock plus a random base, grants pass it on, and the request returns it. That needs no table and no
message. It costs up to 300 ms after a failover, until switches have the successor's nonce.

The first limit was 1,000 changes in an epoch, on a guess of 2 ms. `ReplaceHolders` measured 9.9 to 10.5 ms, which would have
taken the whole thread. The limit is 250, so the first lists of 2,000 hosts need at least eight epochs.

## Telling switches of a commit

Sending every commit would double the messages of a rule edit. Sending it only with grants would add up to 300 ms to a
migration. So the controller sends it at once only if the commit covers a placement, and a relay only to the hosts of the changed
scopes. In virtual time it arrives two hops after the commit, and the controller sends no more messages for a rule edit.

A root round gives a lease from the highest head of a majority, and the committed epoch from the lowest. That covers a
controller that fails between pushing a record and announcing its commit.

A restore abandons uncommitted epochs, and the next generation's epochs are all higher. So a relay counts only heads of
its own generation, and a switch ignores a committed epoch until it has applied that generation.

## The start epoch

Waiting for the periodic round would add up to 100 ms to a wiped restart. A relay starts a round on demand, at most every
5 ms, and follows it with a watermark, because the switch's applied epoch would otherwise wait 200 ms for a grant. These rounds
do not ask the controller, whose queue of 18 root requests they would overflow.

From starting a wiped switch to the first packet of an existing connection, with five hosts and one connection, on a busy
machine: 23 to 38 ms in 12 runs, median 28 ms.

## Ten minutes of silence

The controller knows only what relays report. If it were cut off from one relay, a plain timer would delist all of that relay's
healthy hosts. So time counts only while the host's last relay is reachable. The cost is that a host that fails with its
relay stays listed until the relay returns or is removed, or the operator delists it.

## The upgrade

Version 0.1.0 refuses unknown kinds of change, so relays go first and leave placement scopes out for old switches. An old
controller would move a port without its record, so a new one raises the version of the etcd head, which old ones refuse.
Records for existing ports are written in steps, because one record for 800,000 ports would exceed the size limit.

An old switch drops `binding` when it compacts its policy cache. Resuming from that cache by deltas would leave a wrong
binding for good, so a version 1 cache is followed by snapshots.

## Deleting connections

Each switch deletes its own ends, so a filter must give the same answer at both. The rule that admitted an entry does
not, since a restored entry may lack it. A deletion therefore matches the verdict of the current policy only, and the
host filter is sent to every host as "the initiator is on this host".

## A restore that cannot read the live bindings

It used to keep the backup's bindings, and that passed denied packets. Two VMs migrate off a dead switch and reopen their 5-tuple in the
opposite direction. etcd and the relays are then lost, the backup is restored, and the switch returns. Its entries belong to the
restored binding, so it trusts them, and the connection that the restored rules deny passes as the old one.
`test_restore_revives_no_entry_of_a_switch_that_missed_a_migration` shows that if it is given `--keep-connections`.

| Option | Assessment |
| --- | --- |
| tell the operator to wipe such switches | The former state: wrong by default. |
| keep the bindings of the switches with the highest applied epoch | Not sound: the only switches that saw the migration may be down, wiped or removed. Not built. |
| give every port a new binding | Chosen. It ends every connection, but only after the loss of every etcd disk and every relay, when all have stalled already. |

`--keep-connections` gives the former behaviour to an operator who knows that no switch missed a migration.

Accepting the loss of acknowledged edits with `ETCD_FORCE_NEW_CLUSTER` can lose a migration too. `restore` cannot tell, because etcd
is then as new as the backup, so that procedure uses `--end-connections`.
