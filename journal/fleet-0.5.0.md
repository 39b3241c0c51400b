# Runs of 0.5.0 on real machines

[Earlier runs](fleet-0.4.0.md) used 0.4.0 on the same kind of machine. Every run is listed, and no machine was chosen or replaced.

## Questions that one machine cannot answer

One machine carries a ninetieth of the full load, and has neither a lossy underlay nor separate clocks.

1. Where does an edit's time go when each host has its full load, and which unproved losses remain outside the stalls of a machine's own network? `machines-500-full` asks that on 70 machines,
   before any work on speed. It is also the first run on a real network in which an open waits for late replicas.
2. Do the answers hold for `machines-2000-full` after that work, where a wide edit waits for the slowest of 248 machines? No trace of the full load exists.
3. Does `region` get through its set-up, and a zone's partition, loss and return, now that an overloaded machine should recover?
4. How long does the median host of `machines-60` take?

A rehearsal of the scripts on eleven small machines comes first.

## Method

As [before](fleet-0.4.0.md#method), with every daemon [traced](edit-phases.md#method). Each host machine also exchanges ten bare probes a second with each relay's machine, both ways, and the report now gives the second of every
unproved loss. [A stall](../docs/benchmark.md#stalls-of-a-machines-network) is defined by those probes alone, and was defined before the first run. The probes find the scheduled partition as 31 stalled seconds on each of its machines.

Times are ms since the submission, as **the typical edit / the slowest 1%**, for the denies on 100+ hosts in the steady 5 minutes.

## Run 1: `machines-500-full` at 8f9a9642, before the work on speed

63 host machines. The hypervisors stole a median of 6% of the CPU time, over 10% from 17 machines, and at worst 33%. Clock error was up to 2.8 ms. The machines were held for 12 minutes, or 71 core-hours.

**It failed.** No denied packet passed, of 6.5M, none crossed tenants, and no lease lapsed outside the partition. Of 634M allowed packets, 41,194 are proved lost in the underlay, and **21,147 are not, none of them in a stall**.
The switches counted 20,722 drops as `holder_timeout`, on the same machines. That was [a bug of the product](bugs/held-syn-acks-replace-each-other.md), which the comparison with the probes showed at once.

| Phase, 549 denies | Limit | Half of the nodes | 90% | The last | Tail |
| --- | --- | --- | --- | --- | --- |
| the sequencer reads the request | 0.9 | | | 2.0 / 16 | |
| the etcd write starts | 0.9 | | | 2.6 / 17 | |
| the etcd write returns | 3.1 | | | 7.5 / 26 | |
| a relay reads it | 4.0 | 9.0 / 31 | | 11.4 / 36 | |
| a leaf reads it | 5.0 | 11.5 / 33 | 14.9 / 35 | 31 / 101 | 15 / 88 |
| a switch reads it | 5.0 | 12.8 / 34 | 16.6 / 37 | 38 / 125 | 20 / 111 |
| the switch has applied it | 5.0 | 13.0 / 34 | 17.0 / 37 | 39 / 127 | 21 / 112 |
| **the last packet with the old verdict** | 5.0 | 10.6 / 32 | 13.6 / 34 | **30 / 96** | 15 / 84 |
| a bare datagram | | 3.0 / 13 | | 26 / 109 | |

The limit is five one-way trips and one `fdatasync`. The shortest round trips were 1.7 ms to the controllers and 2.0 to the median host; the sync's 0.5 ms are those of [the earlier run](edit-phases.md).

Up to the 90%, the 17 ms were 0.6 computing, 0.5 on disk, 4.5 sending and 11.4 waiting: 4.8 for the control plane's threads, 4.9 to get into a host's machine, and 1.7 for a switch to wake there. These are differences of medians.
The host machines computed for 14% of their time, spent 34% in the kernel, were idle for 44%, and had 8% stolen. A switch waited 0.13 ms for a core at each wake-up.

The last hosts were on slower machines: the five that were last in 339 edits had 16 to 30% of their time stolen, against a median of 6%. The slowest host is within 5 ms of the bare datagram, so what the product can still gain here is on the median host's path.

The switches took 49.4 cores, or 99 ms a second each. Of their tunnel datagrams 93% were tenants' packets, and 90% on the worst machine.
