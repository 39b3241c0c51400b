# The slowest host of a wide edit

## Problem

On the whole fleet the median host enforced a wide deny within 24 ms at p99, and the slowest within 104. On one machine
`fleet-2000` had a p99 of 196 ms. The guess was one cause for both: a descheduled switch that delivers its backlog under the old
rules. There are two, and only the one on a single machine is the switch's.

Times are in ms. *Lag* is the slowest host's time less the median host's.

## Real machines: the edit arrives late

160 hosts with the fleet's packet rates on 20 machines of 5 vCPUs, 3 relays and 3 controllers apart, and 7 edits a second on
140 hosts. The switches changed modes by the wall clock, every 1 or 5 s, so that all modes saw the same stolen time. A traced
build logged when each switch applied each epoch, and its last pass and last stall before that.

- Of the 26 denies with a lag over 14 ms in the unchanged mode, the slowest switch had just been stalled in 2. The others had been
  forwarding normally until the update arrived, and applied it in under 2 ms.
- Of 204 such edits in all modes that could be classified, the machine's switches on the other relays were late too in 158. In 9 only
  those of one relay were, and 37 were split otherwise.
- Machines with under 1% stolen had a p99 lag of 3 to 6 ms, and those with over 4% had 11 to 16.

So the update waits in the machine's network path, which here is a user process, in one queue with the tunnel's datagrams.

### Holding packets after a stall (`a4bfe0f`, reverted)

A switch that lost 6 ms yields to its loop, or asks its relay for a renewal and forwards nothing until the answer. 200 s, about 160 denies a mode:

| Mode | Deny p50 / p90 / p99 / max | Forwarding p99 / p99.9 (medians of seconds) |
| --- | --- | --- |
| unchanged | 20.5 / 29.2 / 40.6 / 47.5 | 15.4 / 24.6 |
| yield | 21.0 / 30.2 / 44.1 / 52.7 | 16.4 / 26.6 |
| round trip, at most 10 ms | 20.4 / 27.6 / 37.9 / 56.1 | 16.4 / 26.6 |
| round trip, at most 40 ms | 20.7 / 28.5 / 33.1 / 33.3 | 16.4 / 28.7 |

The last row's maximum looks like a gain, but its p90 is the same, its allows had a p99 of 39.7 against 42.7, and the trace says that stalls
were not the cause. Each wait took 7 ms at the median.

### Holding packets while the tunnel is silent (`2683457`, reverted)

The next guess was that the machine receives nothing during the delay. After an unusually long silence the switch asked its relay for a
renewal, and held packets if the answer was overdue too. 280 s on other machines, about 480 denies a mode:

| Mode | Deny p50 / p90 / p99 / max | Forwarding p99 / p99.9 |
| --- | --- | --- |
| unchanged | 22.6 / 31.9 / 42.1 / 59.3 | 20.5 / 32.8 |
| hold | 22.3 / 31.7 / 47.4 / 54.9 | 20.5 / 32.8 |

No gain, for 1.8 more renewals a second from each switch. The queue is slow, not stopped: datagrams kept arriving, tens of milliseconds old. The longer
delays of the whole fleet may be real stops, but neither run had any, so that is untested.

Not built: heartbeats frequent enough to reveal a late queue (100,000 messages a second for 20 ms), and a DSCP mark on control links, which
could let updates pass the datagrams on a physical network but cannot be measured on this one.

## One machine: the switch is preempted

In `fleet-2000` most of the worst edits had nine hosts in ten done within 5 to 15 ms and the last at 70 to 150. [Edits first](wake-ups.md#edits-first) had two gaps. A posted
pass ran before the descriptors that became ready during the same turn, so a preemption in any earlier handler let it judge new packets first.
And a pass that was itself preempted went on judging. Now a pass always follows one more poll of the descriptors, and packets that it reads
over 3 ms after that wait for the next turn, twice at most.

Three alternating runs of `34aa2a4` and `86e585c` on an otherwise idle machine, 124 wide edits each. The first had 6% stolen, and the others under 1%.

| | Before | After |
| --- | --- | --- |
| p50 | 30, 10.4, 10.3 | 8.7, 8.1, 9.1 |
| p99 | 198, 69, 72 | 48, 53, 72 |
| maximum | 240, 73, 78 | 78, 57, 79 |
| edits over 50 ms | 33, 8, 8 | 1, 3, 2 |
| edits whose last host was over 25 ms behind nine in ten | 38, 15, 12 | 3, 5, 3 |
| forwarding p50 / p99 | 3.3 / 98, 0.8 / 53, 0.9 / 53 | 1.2 / 61, 1.0 / 57, 1.2 / 66 |
| switches' cores | 17.6, 16.3, 16.3 | 16.8, 16.5, 16.8 |

Kept. It costs 1 to 3% of the switches' CPU time and some forwarding latency on this overloaded machine; the two parts were not measured apart,
and neither was a switch with a core of its own. The late hosts that remain are all denies, which suggests a preemption between the verdict and the send.
Judging those frames again closes most of that window, and [was built later](edits-before-packets.md#between-a-verdict-and-its-send).

The first version began a new round of its sources after a deferred batch, so it judged a second batch of the same socket without looking at the time, ahead of
a waiting edit. An older unit test showed this once, when its process was preempted for 3 ms. A round now continues where it stopped, and a test forces the delay.
It was not timed against the first version. On another day, `709a576` gave `fleet-2000` p99s of 63, 115 (3% stolen) and 42 ms, and `baseline` 16, 23 and 21, against 19, 22 and 34 at `c4f0558`.
Restarts with 50,000 entries took 24 to 28 ms, against 30 to 35 at `44f56a8`, and small packets reached 4.3 to 5.2 Mpps, against 3.5 to 4.3. No change explains those two, so they show the machine's variation.

Earlier, on another such machine, `aed2b75` gave p99s of 140, 114 and 92, and `e3a1a1c`, with a third backup, 119, 114 and 70. The
third backup is the likely reason for the switches' 16.4 to 17.0 cores there, against 15.6 to 16.1.
