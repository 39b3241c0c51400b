# Deployment and process management

## Problem

Tests need small clusters quickly, many at once. The benchmark needs 2,000 hosts on one machine, and the same on 250.
Two code paths would drift, and the rarely used one would be the one that matters in production.

## One path

A local cluster is a deployment of one machine whose directory is also the operator's. `cluster.json` is the only source:
node configurations, `openrc` and every absolute path are derived from it and from where it is found, each time `up` runs.
That makes a directory relocatable with no templating. Adding a node, removing one and rotating a key are all "change the
operator directory, then derive the machines' directories again".

Rejected: keeping `--data-dir` as a field of `cluster.json`, the first design. A new copy of the machine's directory
would have erased the field, and the nodes would have started with empty state. It is a symbolic link instead.

## Issuing 4,009 certificates

`epochwall deploy` for 250 machines of 8 hosts, 32 cores shared with compilers, old and new alternating:

| Key | Wall time (s) | User CPU (s) |
| --- | --- | --- |
| `EVP_PKEY_Q_keygen`, written by `PEM_write_bio_PrivateKey` | 2.24, 2.09, 2.15 | 44.0, 41.9, 41.9 |
| `EC_KEY_generate_key`, written by `PEM_write_bio_ECPrivateKey` | 0.88, 0.82, 0.65 | 1.3, 1.1, 1.0 |

The first version spent 10 ms of CPU on each certificate, far more than a P-256 key and a signature cost. The guess was
OpenSSL 3.0's encoder and decoder search for provider keys, contended between threads. The deprecated `EC_KEY`
interface bypasses it, and removed 97% of the user time; the two calls were changed together and not profiled apart. What
remains is mostly system time, for 4,009 directories and files.

The certificate and its key share one file. With two files a rotation is two renames, and etcd, which rereads both at
every handshake, could pair a new key with an old certificate.

## Never signalling the wrong process

| Option | Why not |
| --- | --- |
| the pid file alone | after a reboot or a long soak test the ID belongs to something else |
| comparing `/proc/PID/cmdline` | `epochwall-etcd` replaces itself with etcd, and the check races with the signal |
| a lock that the daemon inherits | its children inherit it too, so the lock can outlive the process |

Chosen: record the boot ID and the process's start time; open a pidfd, compare, and signal through the pidfd. The pidfd
also reports the exit of the last thread, which is when the sockets are free. `kill -9` followed at once by `node start`
finds a process that still exists, so a pending SIGKILL counts as "wait for the exit".

## Loopback addresses for clusters side by side

Probing for a free address races with other `up` commands, and a bound socket as the claim disappears exactly when a test
kills every node. The claim is a symbolic link to the cluster's directory, made under a lock, and is stale once that
directory is gone.

## Rotation

The step that comes next is read from the files (two keys or one; which is first), so there is no progress record to
disagree with them. A step ends only when each node's `epochwall_reloads_total` has risen: SIGHUP alone says nothing about
a paused node, and signing with a key that one switch lacks drops its packets.

## 2,000 hosts on one machine

One run each, 4,011 processes with no tenants, on 32 cores shared with compilers:

| Command | Seconds |
| --- | --- |
| `up`, new cluster, until every node is healthy | 10.7 |
| `up`, resuming | 8.0 |
| `down` | 4.0, 3.9 |
| `node list` | 1.0 |
| `node start` of one killed switch | 0.25 |
| `rotate certificates` | 4.4 |
| `rotate tunnel-key` | 6.9, of which 1.5 is waiting for packets in flight |

## A hazard found by reading

Until the API has stored a relay set, controllers take it from their configuration files. Adding a relay rewrites those
files, so a controller that restarted at that moment would have seen the new relay as already present and never told the
others. `up` now stores the initial set.

## A bug found by following the runbook

Rotating the authority across five network namespaces, from a shell that had sourced `openrc`, printed "Restarted 0 nodes"
and ended with certificates that did not verify. `--state-dir` used CLI11's `envname`, which also fills the options of
subcommands that were not chosen; the `node` subcommands share their variables, so the environment overwrote the command
line and every `node reload` ran on the operator directory, where it had nothing to do. The tests had always set one or the
other. The environment is now only the default, and a reload or restart in a directory with no nodes is an error.

## The units under a running systemd

`test_systemd.py` boots systemd as process 1 of its own namespaces and cgroup, on an empty root directory with the machine's `/usr` read-only, and follows
`docs/deployment.md`: sysusers, enable, reload, a kill of every node, and a stop and start of the target. It passed at the first attempt, in 4 s, and
`systemd-analyze verify` has no remark. It has one member of each role, and does not cover a machine's boot.

## Links that outlived their certificates

A reload applied only to new connections. So after `rotate ca`, the remedy for a machine that is no longer trusted, that machine's open link to a relay kept
receiving policy.

| Option | Outcome |
| --- | --- |
| Close every link at a reload | Not built. All relays reload together, so every switch would lose every link at once. |
| Also close a link when its certificate expires | Not built. A wall-clock step would then end leases. |
| **Each link compares its credentials with the current ones every 5 s, at a random phase** | Chosen. Without a reload that is one comparison of pointers. The rotation test loses no packet while every link to a relay is replaced. |

HTTPS clients authenticate by token on every request. etcd's own links end when it restarts, as each step of `rotate ca` makes it.

## Temporary files

`WriteFileAtomically` wrote under a random name, which a kill left behind: up to 2 GiB of secrets for a backup. Only the policy cache cleaned up after itself, and the disk stamp had its own
copy of the logic. `AtomicFile` now writes an `O_TMPFILE`, which the kernel reclaims. `linkat` cannot replace a file, so one fixed name is still needed just before the rename. A lock on the
file tells a concurrent writer from a dead one.
