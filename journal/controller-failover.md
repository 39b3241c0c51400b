# Replacing a failed controller quickly

## The problem

A standby knew of a failure only from the log's head standing still. So a kill cost as much as a pause, 250 ms or more, and a planned
restart was a kill. The CLI waited 12 s for a silent controller. The targets are 100 ms for a kill or a planned restart, and 300 ms for a
pause or the loss of a machine with etcd's leader. The compare-and-swap keeps any takeover safe, so the only price of haste is false takeovers.

## The changes

Figures are the slowest edit in ms, from `bench/control_plane.py failover rolling-restart` at 300 edits/s, on 32 cores at load average 50 to 90.
Both versions had the same client, which also tries the next controller after 170 ms. Each row depends mainly on one change. Three of the
first version's runs alternated with those of 0.1.0.

| Event | Change | 0.1.0 | First version | Final |
| --- | --- | --- | --- | --- |
| controller killed | take over when its link closes and a new one is refused | 283, 254, 253 | 62, 24, 72, 31 | 67, 59, 37 |
| each controller restarted | commit, announce the resignation, answer the open requests | 184, 169, 180 | 29, 54, 40, 70 | 95, 73, 25 |
| controller paused | a link is silent after 200 ms, not 400; a suspicious standby reads every 5 ms; no wait for a silent predecessor's answers | 327, 389, 351 | 264, 290, 256, 200 | 240, 235, 226 |
| etcd's leader killed | election timeout 100 ms, not 200 | 381, 239, 230 | 177, 179, 166, 172 | 170, 177, 220 |
| etcd's leader paused | the same | 357, 362, 296 | 224, 121, 224, 213 | 222, 214, 218 |
| both and a relay killed | the above | 514, 271, 387 | 202, 193, 208, 288 | 231, 241, 540 |
| both and a relay paused | also 25 ms, not 150, for the relays beyond a majority | 497, 503, 439 | 322, 362, 264, 292 | 286, 344, 320 |
| each etcd member restarted | none: etcd moves its leadership on SIGTERM | 95 | 69, 71, 30, 74 | 62, 18, 37 |
| each relay restarted | final only: when a link closes, retry the other closed ones at once | | 119, 39, 23, 46 | 48, 26, 26 |

The loss of a whole machine still misses 300 ms in about half of the paused runs. The run of 540 ms is unexplained. Three runs between the two versions,
beside heavier disk use, were worse: a paused machine took 431, 262 and 409 ms, restarts of controllers and etcd once took 120 and 136 ms, and four
scenarios met a stall of 1 s, as another cluster on the same disk did.

A closed link alone proves nothing, since a controller closes its links when it reloads its certificate. Hence the second connection.

The wait for every relay guards against etcd having lost records while a relay of the majority restarted. It is shortened only for a
standby that saw the head advance within the last 500 ms.

## One kill in five took 120 ms

In 16 further kills, three took 118 to 129 ms. I guessed that the process was slow to exit. It took 9 to 51 ms, and the logs showed the
successor ready after 41 to 70 ms. The predecessor had written a record to etcd without sending it, and a relay learns of such a gap only from
the controller's heartbeat, every 100 ms. With a heartbeat on activation, 16 kills took 27 to 62 ms.

## At first not built: standbys with open relay links

Connecting takes 12 to 24 ms of a takeover here. A relay sends every acknowledgement and host report to every connected controller, so
open links would triple that traffic, or need a passive state in the protocol. The etcd connections are open already.

## Clients

The CLI checks an unanswered controller with `OPTIONS *` after 50 ms, and also sends the request to the next one if that check is
unanswered for 120 ms. A plain timer would send every slow request, such as a bulk edit, to all controllers. With the first
controller paused, `project create` took 12.05, 12.17 and 12.04 s before, and now 0.22 to 0.26 s in five runs and 0.63 s in one.

## False takeovers

Two clusters ran side by side at 20 edits/s on that saturated machine, whose disk once took 1 s for an `fdatasync`.

| Version | Minutes | Takeovers | etcd elections |
| --- | --- | --- | --- |
| before these changes | 39 | 2 | 2 |
| first version | 30 | 0 | 2 |

Two events against none do not prove an improvement. The grace period for a controller whose link works did grow, from 150 to 230 ms.

## On real machines

One run each with 2,000 hosts, on the first version: controller killed 148 ms, paused 265, its machine partitioned 253 and 282. There was no spurious
election in the rolling restart, whose three controllers cost 48, 123 and 211 ms. At the last two, the controller that had been restarted 6 s
earlier was still loading. It accepts clients meanwhile, and its one thread forwards for them only between large reads; that is the likely cause, and it
was [probably wrong](#with-80000-ports-and-a-delayed-network). `node restart` avoids the overlap, because it returns only once the node is healthy.

## With 80,000 ports and a delayed network

The runs above had an almost empty policy and no round trip. With 80,000 ports, [across delayed namespaces](etcd-commit-path.md#across-a-delayed-network),
the real machines' figures appeared on one. Each row adds one change. The figures are the slowest edit in ms, from runs in sequence on a shared machine.

| Change | Controller killed | Each controller stopped and started, 4 s apart |
| --- | --- | --- |
| none | 140, 114, 164 | 153, 217 |
| compressed values | 138, 258, 1,164 (the last is unexplained) | 80, 123 |
| reads from the member on the same machine | 119, 89, 78 | 52, 44 |
| the sockets close before the memory is freed | 65, 55, 59 | 50, 58 |
| spare links to the relays | 51, 51, 46 | 46, 46 |
| **failed:** a loading controller refuses clients (`b6d0413`) | 50, 49, 41 | 66, 67 |

- **The rolling restart.** A starting controller read the whole store from etcd's leader, over the link that carries every commit. Refusing
  clients meanwhile gained nothing more, and broke scripts that call the API right after `node start`, so it was reverted.
- **The kill.** A successor was active 74 to 119 ms after a kill, but 16 ms after a resignation. Linux frees a process's memory before it closes its
  files. A child made with `CLONE_VM` now holds the memory for a moment longer. The earlier test of this guess had a small process.
- **Spare links** need no passive state after all: a link on which no `Hello` has been sent gets nothing from the relay. It is replaced every 3.5 s.

On 63 machines these changes gave 52 ms for the kill, and 70 ms for the slowest acknowledgement while all 2,072 nodes restarted.

### A machine that vanishes with etcd's leader

That run also took 418 ms for a partitioned machine. etcd had a new leader after about 130 ms, and the standby waited 240 more. The likely cause is that the new
leader committed the lost controller's last writes, so the head advanced and the 160 ms began again. The first change of the head in a new Raft term no longer restarts them.

A dropped write also waited for its next attempt, 50 ms later, and one attempt in three went to the dead member. While a write is slow, the members are now
polled every 8 ms, and a new leader gets all outstanding writes at once. These two changes were not measured apart.

### False takeovers again

20 edits/s at normal priority, with etcd on a shared disk.

| Version | Minutes | Load average | Takeovers |
| --- | --- | --- | --- |
| before the changes of this section | 30 | 19 to 112 | 2 |
| `57d8873` | 30 | 23 to 139 | 1 |
| `c4257ad`, with the same failure detection | 27 | 23 to 91 | 0 |

A controller now logs a gap in its own heartbeats. The one that was replaced had a gap of 289 ms. A timeout that tolerates that cannot replace a paused controller within 300 ms.
