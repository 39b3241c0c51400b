# TUN ports

## Who opens the device

A device must outlive its switch, including a wipe of `state_dir`, and only `port attach` may need privileges. The kernel
looks a TUN device up in the network namespace in which `/dev/net/tun` was opened, so reopening one takes `setns`.

| Option | Why not, or why |
| --- | --- |
| The switch scans `/run/netns` for devices named after its ports | It would need `CAP_SYS_ADMIN`, in the process that parses tenants' packets. Two clusters on one machine issue the same port numbers. Its descriptor would keep a deleted namespace alive. |
| A helper copies packets between the device and the VM link | A further process and wake-up on every packet. |
| A helper holds the descriptor and passes it with `SCM_RIGHTS` | Chosen. The switch stays unprivileged and reads the device directly. The device keeps its carrier and queues packets while no switch runs. |

The cost is one idle process for each attached port. The socket is abstract and named after the tunnel address, which the
API reports; a path in `state_dir` would vanish in a wipe, and `port attach` does not know that directory. Abstract names
have no permissions, so the switch accepts only root or its own user, and the helper pins the first switch's user and
cluster ID. A local user who binds the name before the very first attach is not detected.

In the end-to-end test's logs, the device was back 2 to 8 ms after a restarted switch had loaded its files.

**A wrong guess.** The old switch tells the helper where a migrated port went. That failed whenever the port was its
tenant's last on the host: the relay withdrew the whole tenant in the same update, so the old switch never saw the new
binding. The same gap disabled the forwarding of packets in flight. The most recent previous host now stays subscribed.

## Segmentation offload

The VM's stack hands over bursts of up to 64 KiB, which are cut into ordinary packets before the datapath sees them, and
consecutive segments are joined again for the write. Passing whole bursts through the datapath was rejected: the tunnel
carries one packet per datagram, each with its own tag.

Joining tells the receiving kernel that the checksums are good, so they are verified first; otherwise a sender could have
a damaged segment accepted. wireguard-go's `tun/offload_linux.go` does the same, and also ends a run at a pushed or short
segment. It keeps a table of flows and can prepend out-of-order segments. Here only neighbours are joined, because a burst
crosses the tunnel in order and in one piece, and the payloads are written with an iovec each instead of being copied.

One iperf3 stream between two hosts carried 5.7 to 7.1 Gbit/s in four runs on an idle 32-core machine, beside 1.9 and 2.2 through
Open vSwitch, whose AF_XDP ports have no offload. The stream was not measured without offload.

## Towards 40 Gbit/s, and the kernel's request rate

**Method.** Everything below was measured on a 32-core virtual machine with a load average of 40 to 130, where one build's CPU time per byte
varied twofold within a minute. So the variants ran as clusters side by side, and took turns for about 0.25 s each under `chrt -r 1`. Figures are
medians of 5 to 15 turns, and can be compared only within a table. Streams are plain TCP writers; requests are `redis-benchmark -t set`.
CPU time is that of the client's switch, and then of the server's. Figures from an idle machine are in [earlier-figures.md](earlier-figures.md#datapath).

### The roofline

40 Gbit/s is 3.7M segments and 77,000 bursts a second, so a stage that one thread runs may take 200 ns per KB. A profile of one worker with 16 streams gave:

| ns per KB | Sender | Receiver | Passes over each byte |
| --- | --- | --- | --- |
| `read` or `recvmmsg` | 130 | 130 | a copy out of another core's cache |
| `sendmmsg` or `writev` of data | 310 | 290 | zeroing pages, and a copy; with the wake-up of the next thread |
| the system calls for ACKs | 220 | 50 | none; a write runs the VM's TCP stack |
| splitting or joining | 100 | 90 | a checksum |
| copies in user space | 80 | 15 | three, and one |
| the tag | 55 | 55 | AES |
| all, with the verdicts and the rest | 1,110 | 870 | |

The kernel's part alone is 660 ns per KB, so 40 Gbit/s needs at least 3.3 cores of the sender's switch, and a single reader stops near 60 Gbit/s if it does nothing else.

A request and its reply wake 2 threads through the kernel's VXLAN, and 6 through two sleeping switches. A wake-up of an idle virtual CPU took about 50 us, and
all the work of a hop 15 us. Sleeping switches therefore get little more than a third of the kernel's rate for one client, whatever their code does. Polling ones add only the
four hops' work, which is 10% only where the kernel's own round trip, with the application's work, is nine times as long.

### Checksums and copies

`tun_offload_bench`, in ns per segment, three runs each:

| Change, each on top of the one before | Split | Join |
| --- | --- | --- |
| before | 113, 113, 145 | 85, 78, 116 |
| sums with AVX2, and a fold without branches | 102, 81, 95 | 95, 58, 81 |
| summing while copying, shared header fields summed once, and inline comparisons | 75, 58, 66 | 72, 55, 61 |
| AVX-512 | 37, 44, 35 | 43, 46, 52 |

One stream through one worker went from 7.0 to 8.4 Gbit/s, and from 1,076 and 1,005 ns per KB to 884 and 892. Sending a contiguous run without the copy to the staging
buffer later took the sender from 931 to 887 ns per KB, which is what a copy should cost, but within the noise.

### Using several workers

With 8 workers and one pair of VMs:

| Design | 16 streams, Gbit/s | ns per KB | 50 clients, requests/s | us per request |
| --- | --- | --- | --- | --- |
| one worker | 5.6 | 1,450; 1,260 | 61,500 | 15; 14 |
| A: one worker reads and splits, and copies the segments into lanes | 16.8 | 2,570; 2,170 | 53,200 | 30; 39 |
| B: a queue for each worker, which runs its packets to completion | 19.2 | 2,130; 2,230 | 36,600 | 64; 65 |
| the kernel | 83 | | 30,400 | |

In A the reader was full, at 465 ns per KB. Putting whole bursts in the lanes would have left it the read alone, but each byte would still cross cores once more, and small packets would
still have one reader for all devices. That was not built.

**A wrong guess:** that B would help small requests too. Each request woke another sleeping worker, and no two shared a tunnel datagram batch. So a device's queues now share one worker, and a
queue moves to another while a read finds 16 packets or more. It returns after 50 ms without that. A queue moves only when everything read from it has been sent.

| With adaptive polling | 16 streams, Gbit/s | 50 clients, requests/s | us per request |
| --- | --- | --- | --- |
| B | 20.8 | 41,100 | 68; 67 |
| C, chosen: queues move with their backlog | 20.3 | 96,200 | 21; 21 |
| the kernel | 112 | 33,600 | |

The kernel loses with 50 clients because Redis and its client have one thread each, which must also run the whole path of their packets.

With 16 streams, a byte costs about 1.5 times as much on 8 workers as on one. In the profiles, 20 to 28% of the time is in waking and switching threads, 7% in tags, and 4% in waiting for the one
VM's shard. The workers' loads differ up to threefold, because 16 flows are hashed to 7 queues.

### Choosing the queue

The kernel sends a flow to the queue on which its last reply was written, forgets that after a few seconds, and hashes fragments without their L4 ports. Each of these reorders a flow, so `port attach` loads an eBPF program
instead, and makes a single queue where it cannot. Three further properties of multi-queue devices needed code:

- `TUNSETIFF` adds a queue instead of failing with `EBUSY`. A second `port attach` is now recognized by the device's carrier.
- Without an owner, any user who can open `/dev/net/tun` in the namespace could add a queue and read a share of the packets.
- The default qdisc is created for all 256 possible queues. With `pfifo_fast` and a length of 4,096 that computes to 25 MB, so the device has `noqueue`.

The offer's format version is unchanged. Version 0.1.0's switch receives only the first descriptor and names no queue count, so the holder closes the others. A switch reduces the count only
at the first offer, because closing a queue discards its packets and moves flows.

### One request and its reply

| 8 workers, requests/s | 1 client | CPU us per request | 8 clients |
| --- | --- | --- | --- |
| polling below a mean idle time of 100 us | 2,000 | 167; 161 | 31,400 |
| chosen: below 400 us, for the two workers on a TUN port's light path | 4,800 | 325; 326 | 45,600 |
| the kernel | 6,800 | | 26,400 |

The round trip through sleeping workers was too long for polling ever to start. The price is two busy cores in each switch from 2,500 requests/s on. Giving every worker that touched a device the longer limit raised
the sender's cost with 16 streams from 2,170 to 3,350 ns per KB, and lowered the rate. In another run, a fixed polling time of 1 ms gave 8,600 requests/s against the kernel's 9,100, and 3,500 without it.

A single worker now stops coalescing when it uses a TUN device. At the default 200 us, the difference was lost in the noise (11,200 requests/s before, 9,600 and 10,200 after). At 2 ms one stream went from 2.4 to
3.6 Gbit/s and one client from 3,300 to 4,500 requests/s, with overlapping quartiles. These two comparisons ran without `chrt`.

### Where it ended

The benchmark's programs, with 8 workers, in alternating runs of one second:

| | Epochwall | The kernel |
| --- | --- | --- |
| 1 stream, Gbit/s | 10.0, 7.9, 7.4 | 7.1, 6.4 |
| 16 streams on one pair | 23.5, 13.7, 18.5 | 103, 94 |
| 16 streams on 8 pairs | 41.5, 29.6, 35.3 | 90, 93 |
| pgbench, 1 client | 704, 406 | 845, 717 |
| pgbench, 8 clients | 3,910, 2,940 | 5,340, 4,890 |
| HTTP, 1 client | 8,960, 5,590 | 7,580, 7,670 |
| HTTP, 64 clients | 100,000, 68,000 | 130,000, 135,000 |

One pair of VMs leaves most workers with time to spare, and the whole cause is not known. A part of it is that a VM's received packets have four lanes: with `kFlowClassCount` at 8, the rate
went from 18.8 to 22.3 Gbit/s. That was not adopted, because it also halves the batches of small packets, at an unmeasured cost.

### Without a measurable gain

| Attempt | Result |
| --- | --- |
| Sorting a flush by flow, to join interleaved flows | 16 streams without offloads gave 18 KB a write, against 13 to 19. The VM's stack already sends each flow's segments in runs. Removed. |
| `gso_max_segs 44`, so that a burst fits one UDP message instead of 44 + 4 segments | 59 KB a write instead of 52 to 56, but 904 and 994 ns per KB against 887 and 956. Not adopted. |
| `noqueue`, for speed | No difference. It stays for its memory. |
