# Wake-ups, and the order of edits and packets

On the fleet a switch handles a few thousand packets a second, wakes 1,800 times a second, and shares 4 cores with seven others.
All figures here are from a 32-vCPU virtual machine with a load average of 20 to 60, so only CPU time and alternating runs count.

## Where the time goes

At 2,500 packets/s a packet cost the switch 52 us of CPU, and the null forwarder 46. In the switch's profile:

| Share | Work |
| --- | --- |
| 33% | `finish_task_switch`: going idle and coming back, in a virtual machine |
| 13% | waking the next process, from `sendmmsg` |
| 22% | the rest of `sendmmsg` |
| 6% | `recvmmsg` |
| 2% | Asio's `epoll_ctl` |
| 20% | all of user space, with no function of the datapath above 2% |

The guess was that system calls were the waste. With warm caches `epoll_ctl` takes 0.4 us, an empty `recvmmsg` 0.5, an empty
`epoll_wait` 0.2 and a clock read 0.035, and the timer was rearmed 60 times in 3,100 passes. Removing all of them would save a few percent
and need an event loop of our own, so they stay. The roofline is the wake-up, and the lever is to have fewer.

## Coalescing

Like a NIC's adaptive interrupt moderation, a switch that would wake more than twice per interval takes its sockets out of the
epoll set and reads them once per interval. Leaving them in would not do: Asio's registration wakes the thread for each datagram
even with no operation pending. The relay's link stays in the set, so an edit never waits.

CPU us per packet, and the median one-way latency through two switches, in four alternating runs:

| Interval | 1,000 packets/s | 2,500 packets/s | Latency, ms | 100,000 packets/s | Latency, ms |
| --- | --- | --- | --- | --- | --- |
| off | 72-83 | 39-71 | 0.15-0.20 | 6.0-9.6 | 0.12-0.14, once 2.8 |
| 0.2 ms | 74-89 | 47-67 | 0.16-0.20 | 3.8-4.6 | 0.34-0.46 |
| 2 ms | 74-86 | 23-38 | 1.3-1.4 | 1.4-1.8 | 2.4-3.0 |

The default is 0.2 ms: it halves the cost of a busy switch, and does not engage below 10,000 wake-ups a second. One TCP stream
through TUN ports carried 4.4 to 4.5 Gbit/s with it, and 4.4 to 4.8 without. A machine with more switches than cores gets 2 ms.
Deriving the interval from the thread's run-queue delay was considered and not built: that delay misses time stolen by a hypervisor,
and latency would depend on the neighbours.

## Edits first

A switch that was descheduled finds both a backlog and an edit. Handlers ran in the order in which their descriptors had become
ready, so the backlog passed under the old rules, and the whole delay counted toward the edit's enforcement. Now a readable socket only
posts a pass, which runs after the other ready handlers. That costs one empty `epoll_wait` for each wake-up.

The fleet's traffic mix scaled to 32 hosts, with the whole cluster on 8 cores, about 110 edits of 25 or more hosts in 12 s, and three
alternating runs, none with a loss:

| Switch | Switches' cores | Deny p50, ms | Deny p99, ms | Forwarding p50 / p99, ms |
| --- | --- | --- | --- | --- |
| before | 3.3, 2.8, 3.3 | 16.5, 18.2, 15.3 | 38, 30, 32 | 0.5-0.6 / 6.7-9.2 |
| edits first, no coalescing | 3.5, 3.1, 3.2 | 10.7, 14.6, 13.1 | 25, 48, 22 | 0.4-0.8 / 7.2-11 |
| and 1 ms | 3.1, 3.0, 2.9 | 10.7, 13.3, 11.1 | 27, 36, 29 | 0.9-1.0 / 4.1-5.1 |
| and 2 ms | 2.2, 2.0, 2.3 | 12.8, 10.5, 8.4 | 25, 20, 32 | 2.3-2.6 / 4.6-5.6 |

The first row's switch also lacks the faster retransmission on control links, which should not matter on loopback. The
acknowledgements alone had a p99 of 17 to 38 ms, so the tails show nothing. A higher scheduling priority was not tried here: see
[fleet.md](fleet.md).
