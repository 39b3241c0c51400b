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

## Not built: standbys with open relay links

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
is not fixed. `node restart` avoids the overlap, because it returns only once the node is healthy.
