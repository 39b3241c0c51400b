# Recovery from an overload

In [run 10](fleet-0.4.0.md#run-10-region-on-twice-the-machines) a saturated machine stayed saturated. The goal: its own overhead stays under twice the normal rate, and is normal 10 s after the cause has ended.

## Reproducing it

`bench/overload_recovery.py` runs the set-up of `region` on 100 hosts, 25 on each of four machines. One machine has 28% of a core for its switches, hosts and leaf, and for a thread that spends 25 us on each packet that it sends.

| Attempt | Result with the earlier code |
| --- | --- |
| CPU alone: 7% of the core for 12 s, and a network that costs it nothing | Normal within 4 s. A switch that waits for a core handles everything in fewer wake-ups, so it limits itself. |
| a limit on packets alone | 2.7 times the CPU time during it, and normal within 4 s |
| **the network's thread shares the core**, with a quarter of it for all | **Still dropping 60% of its packets 14 s after a CPU overload of 8 s.** At times it collapsed without one, perhaps because other work shared the core. |

So the loop needs switches that have CPU time, and a network that lacks it: the queue makes holders slow, the switches answer with more wake-ups, and those take the core from the thread that drains the queue.
A real machine's tunnel is such a process.

| Datagrams a second of one switch | Healthy | Congested, before | After |
| --- | --- | --- | --- |
| pushes and their repetitions | 7 | 36 to 56 | 9 to 12 |
| acknowledgements | 4 | 13 to 29 | 3 to 4 |
| lease requests to peers | 0 | 34 | 10; then halved, without a new count |
| pings | 0 | 2 to 14 | 0 to 1 |
| counters | 4 | 10 to 15 | 9 to 12 |
| the control link's copies | 0 | 1 to 3 | 3 |
| plans a second | 0 | 9 to 23 | 0 to 1 |

Those are the first seconds of the limit on packets, in single runs. The control link's copies were the suspect, and had [been limited](bugs/limits-saturated-link-stays-saturated.md) enough. Lease requests were in no earlier analysis.

## Changes

| Cause | Change |
| --- | --- |
| An answer did not name its attempt, so the estimate of a queue was the time since the last repetition, and flapped. Rounds were repeated ten times within one round trip. | A repetition includes an echo request, so every sample is exact. It is a read with an invalid token, which every release returns in a reject. |
| A timeout that follows a round trip of 2 s would find a dead holder after 12 s. | Attempts stay at most 0.5 s apart, but carry only the echo request until 1.5 round trips have passed or a later datagram is answered. A silent holder gets one datagram at a time. |
| Batches needed loss, and exempted waiting packets. On a slow link every open waits. | From a round trip of 200 ms on, all requests but a restore's leave in aligned batches, which share a wake-up across links. |
| Every retry and every poll of a held packet asked for a plan. | Plans that request nothing new have a budget of ten a second. While half of the links are slow it is two, and pings cost five times as much. |
| Each port with a held packet polled on a timer of its own. | Those that await holders poll together. |
| A switch with a late lease asked seven peers five times a second. | It asks only its last grantor while that answers, and the others within a budget of five a second, after a burst of 48. |
| Unanswered counter requests were repeated at up to 32 a second, for 10 minutes after a zone's loss. | Four a second, after a burst of 32. |
| Switches that had left an overloaded machine returned together, at its first quick pong or 10 s after its last slow one. Their fills saturated it again. | Each switch waits up to 10 s more, by its number. The spread over zones, racks and machines still comes first. A wait of 1 to 5 minutes was tried, but `test_a_slow_holder_is_not_chosen_again` requires the return within 30 s. |

The first seven were measured only together. The planner is no longer among a congested switch's 40 costliest functions, so plans were not made cheaper.

**Not built:** Karn's rule, which needs no echo, but whose backoff would delay the discovery of a dead holder; and a timestamp in each push, which needs a new format.

## Tests

`LongQueueTest` and `RetryPacingTest` count datagrams in virtual time. With a queue of 1,000, half of the machines at 40% of their normal rate for 15 s, and overhead as a multiple of the normal one:

| | First 5 s | Next 10 s | 10 s after it | The next 5 s |
| --- | --- | --- | --- | --- |
| before | 2.2 | 2.0 | 2.1 | 1.5 |
| with the first seven changes, in steps of 3 s | 1.9, 0.6 | 0.4 to 0.7 | 0.7 to 1.3 | 0.8 to 1.0 |

## The script, old and new

Three alternating runs with its defaults, on a machine whose load average was 100 to 170 from other work, which also used the overloaded core. Packets are for each host.

| | Before | After |
| --- | --- | --- |
| packets a second before any overload; CPU ms | 98, 94, 116; 2.8, 2.3, 4.9 | 96, 108, 98; 2.7, 4.6, 2.4 |
| packets a second during the CPU overload | 60, 70, 42 | 46, 39, 43 |
| packets a second during the network's; CPU ms | 91, 86, 82; 5.2, 5.8, 5.3 | 67, 71, 60; 4.2, 5.5, 4.8 |
| packets dropped in the 20 s after the CPU overload | 211, 231, 453 | 43, 69, 323 |
| the same after the network's | 355, 304, 294 | 0, 305, 37 |
| overloads that passed | 1 of 6 | **4 of 6** |

**That misses three of three.** In both failures the machine had stopped dropping packets within 8 s, and dropped them again for 4 s, after 12 or 16 s. One run of each version dropped packets before any overload, and so did a run without one,
which recovered in 4 s. So other work on that core is the likely cause, but it was not measured. The script has not run on an idle machine.

`slow-machine` passed once of once, without a lapse.

## The set-up's cost

An open is four packets of its tenant. At 25 opens a second, a host's replication adds 11 datagrams, or 0.45 for each open, and its switch takes 2.3 to 2.9 ms a second in 39 time slices.
So the tenants' packets bound the set-up, and nothing was changed for it. Its opens pause while holders are late, and resume by themselves.

## What remains

- **A bottleneck without a queue.** With room for 4 datagrams there is no delay to measure. The overhead is then 1.8 to 2.3 times the normal one, 4.4 times just after the overload, and normal after 15 s.
  Batching on loss alone would also slow a link with random loss, and a holder that returns from an outage.
- The first second of an overload is as costly as before, because no long round trip has been measured yet.
- While it is congested, a switch still wakes twice as often: for its leaf's notices, its held packets, and the peers' repetitions.
