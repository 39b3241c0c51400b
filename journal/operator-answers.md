# Operator commands that reported success too early

## Problem

Following the runbook by hand found commands whose success meant less than an operator reads into it. Each checked
what it had written, and not what the fleet had.

## A wiped etcd member

`node start` waited for any answer, `up` for etcd's `/health`, which a learner passes, and `status` showed each controller's
last poll, up to a second old.

| Signal | Outcome |
| --- | --- |
| the metric `etcd_server_is_learner` | Not tried: it is only the member's own view. |
| the member's own `/members` | Not enough: while it replays the log it lists its predecessor, a voter at the same address. |
| **`/members` of every running member, which must agree on the ID** | Kept for local members. It needs a member's certificate. |
| **`Status` calls made during `GET /v1/health`** | Kept for `status` and the operator's `up`. |

A member with its own disk does not make `node start` wait for a quorum, or three could not be started one after another.

## Rotation

Counting reloads shows that a node read some file, not which. Nodes now export a fingerprint of what they have loaded. The
operator's token may have been chosen by a person, so its fingerprint is behind that token. etcd exports nothing, but its TLS
handshake lists the names of the authorities that it has loaded, and each of ours has a random name.

Comparing the nodes with each other in the controller was rejected: it misses a step that no machine took, and cannot say which half is behind.

Project tokens are derived from the operator's token, so after a rotation an idempotent retry would have returned a secret that was never
valid. The stored nonce now names the token that it belongs to.

## Restore

Hosts, relays, bindings and placements describe machines, so they come from the newest of etcd and the relays. A relay has only the compiled
policy, so both sources are read as deltas. The head is replaced only by a compare-and-swap after reading every record up to it; a
migration that commits meanwhile restarts the restore. A backup of another cluster has other numbers, so there hosts are matched by `host_id`.

## Attaching without the operator's token

| Option | Outcome |
| --- | --- |
| ask the local switch | It has no names, IDs or subnets. |
| a token for each host | One more secret to copy and rotate. |
| a third kind of caller in the catalog | Every handler would have to refuse it. |
| **one endpoint that accepts the switch's certificate and makes the operator's reads** | Kept. |

## Large policy files

Raising the file limit is enough to apply an export to its own project. Into an empty project it needs forty times a transaction's
limit, and a log record of that size would hold up every other tenant. New groups affect no port, so they are filled in steps.
`plan_steps.h` has the order for the rest. With 199,800 rules and a million addresses (44 MB), on a loaded machine: 54 s and 44 epochs into an
empty project, and 23 s to find no changes. The command then peaks at 1.6 GB.

## etcd versions

3.5 dropped the prefix of one experimental flag, and 3.6 has the other two without it. The member reads `etcd --version`. The
recovery tests were run with Debian's 3.4.23, 3.5.16 and 3.5.30, and a rolling restart took a cluster from the first to the second. No
build of 3.6 or later was available, so only the choice of their flags is tested.
