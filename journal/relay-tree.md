# Leaves, and failover from a silent relay

## Problem

At 2,000 hosts and 300 edits/s an edit woke 145 hosts, each for about 76 bytes, and each relay's machine sent and received
about 30,000 segments a second. The relays' majority, which is one round trip, took 2.9, 4.6 and 7.1 ms at 21, 308 and 985 edits/s.
A paused relay also held up its hosts for up to 400 ms.

Local figures below are from a 32-vCPU machine that other jobs kept at a load average of 35 to 85. Times are in ms.

## What a leaf holds

| Design | For | Against |
| --- | --- | --- |
| the whole log, like a relay without a vote | little code | every leaf applies every edit, and holds every tenant |
| the tenants of its switches | a relay's work follows leaves, not switches | its history has gaps, so it cannot check a moved switch's hash; a large edit is built twice in series, and stalls the leaf's other hosts |
| **nothing: it multiplexes sessions** | leases, start epochs, preloads and divergence checks stay between switch and relay, so the promises need no new argument | a relay still chooses the deltas for each switch |

Only the last was built. A frame omits the prefix that it shares with the previous one, so an edit crosses once for a leaf.
Fragments of an update over 64 KiB go in batches of their own, and still cross once for each switch. A renewal waits up to 20 ms
for the leaf's next heartbeat.

## Results

2,000 hosts on 63 machines (`machines-60.json`), one run of each:

| | 7 relays | 3 relays and 63 leaves |
| --- | --- | --- |
| relays' majority, mean | 4.9 | 3.0 |
| acknowledgement, p50 / p99 | 15.3 / 28 | 12.7 / 24 |
| edits on 100+ hosts, p50 / p99 | 26.4 / 99 | 24.9 / 64 |
| the bare datagram in the same run | 10.9 / 68 | 10.6 / 36 |
| edits on all hosts, p50 | 35.7 | 38.9 |
| cores: relays; leaves; switches | 2.7; none; 87 | 1.0; 5.0; 84 |

The majority is now one round trip. We had expected 5 to 12 ms for enforcement and got about 1, and nothing for edits on all hosts; the
p99 follows the bare datagram's. What remains is the etcd write, and waking 32 switches on six half-busy cores. The control
plane as a whole uses more CPU time with leaves.

On one machine, with 128 hosts and 280 edits/s (`baseline.json` for 10 s, with a twentieth of its packets), three alternating runs:

| | No leaves | 4 leaves |
| --- | --- | --- |
| edits on 100+ hosts, p50 | 19.4, 17.2, 13.9 | 18.3, 15.3, 12.3 |
| relays' cores | 0.49, 0.61, 0.62 | 0.28, 0.33, 0.26 |
| leaves' cores | | 0.45, 0.49, 0.43 |

The times differ less than the runs do, so `up` adds no leaves.

## Failover

Heartbeats to each switch would wake it 50 times a second, and a second stream would double the fan-out; neither was built. Instead
relays watch each other and their leaves, and tell a silent one's clients over links that are already open. A client pings before
it moves, so a cut between two relays moves nothing.

From a `SIGSTOP`, with an edit right after it, until one of that node's hosts has applied the edit; 8 hosts, five pauses each:

| Paused | Version 0.1.0 | Now |
| --- | --- | --- |
| a relay | 364, 329, 223, 398, 253 | 78, 46, 61, 68, 57 |
| a leaf's relay | | 73, 92, 71, 66, 51 |
| a leaf | | 59, 68, 72, 73, 73 |

A `?wait=enforced` that began before the move is not repeated at the new relay, so it can return up to 300 ms later than that.

Relays on a saturated machine are often silent. Each client therefore makes three such moves and then one every 20 s, and
otherwise waits the 400 ms. The first version limited only switches, and a leaf's own stall made all relays look silent to it. It made 16 moves in 40 s without
a fault on the real machines. In `scale-bench`, 50 leaves made 0, 28 and 38 in three runs, and none after the fix, but on a less busy
machine and with nine relays instead of five.

## The leaf's priority

32 switches, their VMs and a leaf on 6 cores that other jobs also used, with a 62nd of the traffic of `machines-60.json`. The mode
changed every 2 s within one run, which gave about 108 edits on all hosts for each. Applying an update took a switch about 35 us, so the time is scheduling.

| Mode | Last host after the first, p50 / p90 | Last host after the acknowledgement |
| --- | --- | --- |
| default | 7.6 / 14.4 | 3.7 / 10.7 |
| a time slice of 0.5 ms for the leaf | 5.8 / 16.0 | 4.1 / 11.4 |
| the same for the switches | 5.2 / 15.1 | 4.3 / 13.2 |
| **the leaf at `SCHED_FIFO`** | 2.8 / 9.7 | 0.6 / 2.6 |
| and the short slice for the switches | 1.8 / 6.6 | 0.3 / 2.5 |

That run raised all of the leaf's threads. The leaf now raises only its main thread, and writes from it alone. On the 63 machines,
changed every 5 s, the priority gained **nothing beyond the noise**: after the first host, the median one took 2.9 against 3.0, nine in ten 5.3 against 5.6, and
the last 16.0 against 16.3. Those machines have idle cores, and their last host follows the bare datagram. It stays for machines that have none.

Reno instead of BBR looked 0.7 ms better at each stage in one pair of runs there, but the next BBR run had the same time for the relays' majority. Links keep the system's choice.

## 20,000 hosts: the first attempt

[Later work](relay-overload.md) found the causes.

`scale-bench` (`bench/scale`) runs 40 subscribers and a leaf for each rack on four threads, against real controllers and relays. The subscribers start
as with a current policy cache, discard their updates and have no standby links. A quarter of the edits are urgent. etcd was on tmpfs.

| Hosts, edits/s, relays | Last of 100 to 850 hosts, p50 / p99 | Acknowledgement p99 | Resubscriptions |
| --- | --- | --- | --- |
| 2,000, 300, 9 | 8.5 / 16, 6.1 / 10, 6.5 / 12 | 15, 8, 9 | 0 |
| 4,000, 600, 1 | 21 / 57 | 49 | 0 |
| 20,000, 3,000, 5 | 168 / 1,214, then 5,327 / 45,290; the third run failed | 81, 14,601 | 25,600, 157,973 |
| 20,000, 3,000, 9; a leaf stays on a busy relay that still sends | 27,142 / 31,796, 11,820 / 14,768, 2,384 / 3,877 | 8,617, 4,173, 3,456 | 148,006, 94,479, 14,280 |

With 800,000 ports a relay takes 0.8 GB and a controller 2.2. At 3,000 edits/s the system **collapsed**, and leases lapsed. With 4,000
switches a relay used 0.85 cores, 18 us an update including renewals and records; we had guessed 3. Its profile is flat, with 14% in
looking up each switch's unchanged scopes. Leaves then change relays, which adds load. More relays did not help, so the relays are not the only limit: the
benchmark's own threads and the controller, which gets 100,000 reports a second, are the other suspects. The runs did not separate them, and should be
repeated on an idle machine.

Three costs that grew with the fleet were removed by reading the code, and not timed: a host edit woke every switch and
visited every stream, each such epoch kept a list of all hosts, and each disconnect scanned all streams. Every switch still holds
all hosts, and ranks them again after each host edit.
