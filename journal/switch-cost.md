# A switch's cost at a fleet's rates

The switches of `fleet-2000` took 17.1 cores with 0.4.0, against 14.4 with 0.3.0, and the tenants' packets alone need 7.7. Those of `machines-2000-full` took 171.

**Method.** Both workloads were scaled down at the same load for each host: *low* is `fleet-2000` on 70 to 100 hosts, and *full* is `machines-2000-full` on 8 to 16. The variants ran at once on the same three or four
cores of a busy virtual machine (Emerald Rapids), so only ratios count.

## Where the time went

One switch of 0.4.0, in each second:

| Cause | Low: wake-ups | Low: CPU time | Full: datagrams sent |
| --- | --- | --- | --- |
| tenants' packets | 32 | 45% | 2,411 |
| pushes, probes and their acknowledgements | 16 | 19% | 104 |
| peers' counters | 5.7 | 7% | 4 |
| renewals, grants and updates | 10.7 | 21% | 11 |
| timers without output | 7.7 | 7% | |
| all | 72 | 6.7 ms | 2,540, in 71 ms |

The fixes for 0.5.0 had added 10 wake-ups, all from the timer of [the pause detector](bugs/known-qos-drops-backlog.md).

## Low load

The single figures are from halves of one cluster that swapped a flag every second, with 0.4.0.

| Change | CPU time | Limit of the change |
| --- | --- | --- |
| The pause detector ticks when the thread is awake anyway. Its timer fires only after 90 to 130 ms without a wake-up. | not timed alone | It still finds every pause of 200 ms. |
| The poll timer is postponed when its reason has ended, such as the retransmission of an acknowledged push. | -1.3% | Only with one worker: another thread may have compared its deadline with the old one. |
| The ports are polled together once a second, and so share the probes of their sockets. The segment's reserve allocates only its new pages, in a poll that happens anyway. | -1.8% | The first attempt refilled after 256 KiB, which would have lowered the reserve. |
| An idle session's key is evicted only at every tenth minute. | 0.8 fewer derivations of 60 us; 2.6 by a model of 2,000 hosts | 2,048 keys of about 1 KiB |

**Built, and not kept:**

| Change | Gain |
| --- | --- |
| A holder is not probed while it answers other ports. The longest time without a request stayed 2 s. | 2 to 3 fewer datagrams; the CPU time was not resolved |
| A port pushes early at 512 changes, and at [64](packet-costs.md#handshakes) only once the switch has 1,024 in one flush. | -3% of a set-up, and nothing later |

The first version counted the probe's interval from any answer, the port's own included. At a round trip of 800 ms the probes then drifted, and one was outstanding when `SlowUnderlayTest` reversed a flow. The second passed the unit tests, but
on top of e4bc8889 three of the simulator's 6,800 seeds failed. They were not traced to their ends, so the changes may have caused them, or only have moved the seeds onto older bugs:

- `zones`: a port's old host, which had been cut off, reversed a TCP entry 4 ms after the port's migration was committed. The new host delivered under it while a listed holder still had the old orientation, for 20 ms.
- `workers`: a UDP flow's first packets waited for 0.7 s at their receiver, outside a fault.
- `flow-logs`: a `close` record named an epoch with the opposite verdict.

**No gain:** pushing the first change at once (12% more pushes), a flush after 100 ms, and no prefetch after a timer. Without any prefetch the CPU time rises by 3.3%.

## Huge pages

A third of the profile was in functions that do almost nothing, such as a virtual call or `clock_gettime`, but are the first to touch a page. [An earlier attempt](wake-ups.md#each-change-by-itself) had put the whole heap on huge pages, for 3 MB
and a single malloc arena. Now the linker aligns the code, `AlignHeap` aligns the first 4 MiB of the main arena, and the storage thread collapses them with `MADV_COLLAPSE`. The code's pages stay in the page cache, and are shared.

| On huge pages | Low load | Full load | Anonymous memory |
| --- | --- | --- | --- |
| the code alone, in a first experiment | -7.8% | | |
| 2 MiB of the heap alone, in the same | -10.3% | | +0.3 MiB |
| the code and 2 MiB of the heap, with the daemon's object | -8.8% | | +0.5 MiB |
| the code and 4 MiB, chosen | -12.6% | -3.0% | +1.8 MiB |

The first two rows add up to more than the third. Their reference was another link of the program, so they probably overstate the gain. The last two have the same program without the collapse as theirs.

A page of the heap is collapsed only once a quarter of it is resident, so an idle switch hardly grows. `MADV_HUGEPAGE` would not do: `malloc_trim` splits the page after each start, and `khugepaged` restores eight pages in 10 s for the whole machine.
`M_TOP_PAD` would freeze malloc's threshold for mappings. The alignment takes 9 of the 28 random bits from the program's address; the libraries' are unchanged.

The list of lines to prefetch is now rebuilt every 5 s instead of every second, which had been 0.8% of the profile.

## Full load: the coalescing interval

Of a switch's 513 wake-ups, 490 are its poll. An edit now ends that wait, so only packets pay for a longer one.

| Interval | CPU time, ms a second | Forwarding through two switches, p50 / p99 ms |
| --- | --- | --- |
| 2 ms | 63.8 | 2.6 / 6.1 |
| 4 ms, chosen | 51.1 | 4.6 / 9.2 |
| 5 ms, in another run | 2.7% less than 4 ms | p50 6.7, against 5.1 |

That is -20% with 8 hosts, and was -15% with 16. It applies only where switches outnumber the cores, and to a switch that would wake 500 times a second. `up` had counted the machine's cores and not those of its affinity or quota, so 16 switches
confined to four cores did not coalesce, and took 99 ms against 71.

One source socket for all tenants would save 3.3%, but a tenant's source port is what isolates it in the receiver's queues.

## Result

c07ef7a6, which also has the other fixes of its time, beside 0.4.0. In ms of CPU time for each switch and second:

| Load | 0.4.0 | c07ef7a6 | Change | The fleet's cores, extrapolated | Target |
| --- | --- | --- | --- | --- | --- |
| low | 6.24, 6.62, 5.90 | 5.24, 5.84, 5.00 | -16%, -12%, -15% | 14.7, from 17.1 | 12: **missed** |
| full | 50.4, 53.3, 58.7 | 39.4, 44.0, 46.1 | -22%, -17%, -21% | 136, from 171 | 120: **missed** |

In the second run at low load, the code from before these changes took 7.27, so the fixes for 0.5.0 had cost 10%. An idle switch has 31.9 MB resident, against 30.7. With one worker on a loaded machine, `bench/datapath` took 0.45 to 0.54 cores for
300,000 packets/s against 0.45 to 0.59, and 0.35 to 0.47 for 20,000 handshakes/s against 0.33 to 0.39. Its peaks were not measured.

## What stands in the way

At low load, by call graphs taken before the huge pages:

| Share | Work |
| --- | --- |
| 32% | going to sleep, waking and prefetching, 75 times a second |
| 35% | passes: 14% in the datapath, 4% receiving, 14% sending. The check for a VM's socket is 2% of them. |
| 9% | sending renewals: 3% OpenSSL, 2% TCP, 1% the ports' report, 1% protobuf |
| 7% | reading the relay's link, of which 3% is applying updates |
| 9% | timers that push, count and sweep, with their sends |

So a wake-up in each second is worth about 0.45%, and no part but the wake-ups is large. These redesigns were **not built**. Their gains are bounds from that table:

| Redesign | Gain | What it would disturb |
| --- | --- | --- |
| The relay holds a renewal for 200 ms, and each grant triggers the next. | 2 to 3% | The lease's arithmetic and the measured round trips, by which a switch fails over. The request would no longer be acknowledged by its grant, so the repetition's timer would fire instead. |
| Renewals and grants travel in the link's datagrams. | 4 to 5%, and a tenth of the datagrams | A grant is ordered after the updates that satisfy it, and each datagram asks for an answer. |
| The relay sends two or three grants for one request. | 4 to 6% | It would hear a host every 400 or 600 ms, and counts one as unreachable after 1 s. |
| The sweeper and the counters' requests wait for a renewal's wake-up. | 1.5% | Only the simulator's seeds. |
| One wake-up for the three acknowledgements of a flush. | 1% | Packets wait meanwhile. |

All that can be combined would reach about 13 cores.

At full load the kernel has 44%: 22% sending 2,200 messages, 8% receiving, and 10% waiting and polling. One poll already serves all sockets. A call cannot send from two sockets, and the entries into the kernel that `io_uring` would save are about 2%.
In user space no function exceeds 4.5%. A socket has 1.4 packets for each read, so a batch's prefetches do not overlap. One batch for all of a pass's sockets might save 4 to 5%, but the fair scheduler charges and limits each socket's turn.
