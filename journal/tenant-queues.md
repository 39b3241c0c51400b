# Keeping one tenant's flood from its neighbours

## Problem

A switch had one socket for its VMs and one for the tunnel. A full socket drops whatever arrives, and until it is full its 32 MB
are hundreds of milliseconds of queueing for everyone. Two VMs running `iperf3 -u -b 0 -l 64` cost a neighbour 45 to 65% of its packets.

## Options

Only the last was built. The others were rejected on the arithmetic here.

| Option | Assessment |
| --- | --- |
| Read everything, and queue by tenant in user space | Reading a single datagram is a large part of forwarding it, so a stronger flood overflows the socket again. |
| Receivers slow their senders, as in [PicNIC](https://praveenk.io/pubs/picnic/) (SIGCOMM 2019) | PicNIC combines CPU-fair queues at the receiver, receiver-driven backpressure and shaping at the sender. We take the first. Backpressure does nothing against the host's own VMs, needs rate state and messages for each tenant and pair of hosts, and acts a round trip late for each of up to 2,000 senders. It is the only option that protects the NIC and the link, and that saves the senders' wasted work. It becomes necessary when a switch can drain its link. |
| Hash tenants into a fixed set of sockets | With 40 tenants and 16 sockets, a flooder takes 2.4 neighbours with it. |
| Two sockets for every tenant, always | 160,000 sockets on a machine with 2,000 switches, and a system call for each tenant in each pass. |
| A shared socket, which a tenant leaves when it builds a backlog | An idle or lightly loaded switch has one more receiving socket, for peer messages. |

## Design

- A tenant moves after 256 of its datagrams (or KiB) have been read without the shared queue running empty. A classic BPF program on
  the `SO_REUSEPORT` group lists its port numbers or networks as ranges, so nothing collides. It reads 32 bits of the network
  number in the option, not the 24 of the VNI. Attaching it needs no privilege.
- The old queue is emptied before the new one is read, in both directions, so a move reorders nothing.
- The kernel steers a GSO or GRO message by its first datagram, and a NIC merges datagrams of one outer 4-tuple. So each tenant sends from its own
  source port. The ports start at 61000, because 2,000 switches would use up the ephemeral range.
- A hypervisor may mix tenants in one GSO message, as the benchmark's does. The first version isolated 32 such tenants on 48 hosts, which could
  reorder their frames. Now they stay in the shared queue (0 isolated), and if they flood, the other tenants leave it.
- Sources are served by start-time fair queueing on measured time, sending included, with one account for each tenant.
- A heavy tenant's tunnel packets are collected apart and sent in slices of 400 us. Its frames for VMs are flushed every 400 us of estimated sending time.

For a sharded switch, a socket with its account is the unit to give to a worker, and the program can return one of several indexes for a
busy tenant. Sockets are never closed, so their indexes are stable, and a successor process could inherit the group.

## Measurements

`bench/datapath/run.py --suites flood`: a neighbour sends 10,000 packets/s through two switches, and the flood starts during the run. Other
programs kept the 32-core machine at a load of 35 to 90 throughout. At normal priority the p99 after the change was 11 to 71 ms in most cases, so the "after" latencies are with
the switches and the neighbour under `SCHED_RR`. The "before" run, at normal priority, is dominated by its queues. **After the change the
neighbour lost no packet in any case of five runs, at either priority.** Overload is what reached host 0, divided by what it could read.

| Flood | Before: loss, p99 ms | After: overload | After: p99 ms, two runs |
| --- | --- | --- | --- |
| iperf3 through TUN ports, to the host | 27%, 436 | 1 to 1.7 | 2.2, 3.5 |
| the same, from the host | 8%, 638 | 1 | 3.2, 1.3 |
| UDP with GSO, to the host | 42%, 201 | 10 to 13 | **18.9**, 3.2 |
| the same, from the host | 23%, 193 | 1.6 to 3.3 | 3.4, 3.0 |
| SYNs to the host | 43%, 453 | 8 to 9 | 3.9, 4.1 |
| SYNs from the host | 39%, 487 | 6 to 10 | 3.3, **13.1** |
| denied packets, at its peers | 26%, 176 | | **10.5**, 2.4 |
| denied packets, at the host | 30%, 201 | 2.6 to 9 | 2.2, **10.0** |
| incomplete fragments, at the host | 11%, 55 | 1 to 2.5 | 1.4, 1.4 |
| 60 KB packets to the host | 6%, 84 | 2 to 2.6 | 3.3, **8.9** |
| 60 KB packets from the host | 12%, 92 | 6 to 8 | 1.5, 2.8 |
| new UDP flows within the host | | 7 to 12 | **6.0**, 4.5 |

No case exceeded 5 ms in both runs, which suggests the machine's load, but that was not shown. A later run of all 24 cases at normal priority, at a
load of 23 to 40, lost nothing at overloads of up to 37. Its p99 was 7 to 18 ms, and 7 ms even beside a flood that the switch kept up with.

Queues and fair service alone left a median of 7.3 ms under iperf3 and 3.7 ms under GSO: a batch for VMs was limited in bytes, and a TUN
device or a socket without GRO takes microseconds for each small frame. Limiting it by time gave 0.3 to 1.0 ms and 1.3 to 1.4 ms.

## Cost

Against the previous commit, on the same loaded machine, alternating or side by side:

| Measure | Before | After |
| --- | --- | --- |
| saturated, Mpps per core | 4.2, 4.3, 4.5, 4.8, 6.4, 6.2 | 4.7, 6.1, 5.4, 5.5, 6.0, 4.4 |
| one TCP stream, Gbit/s | 5.7, 6.8, 4.7 | 5.0, 6.4, 5.5 |
| handshakes, M/s per core (medians of 5) | 0.42, 0.38, 0.49, 0.41 | 0.39, 0.39, 0.40, 0.36 |
| `baseline.json`, switches' cores | 8.3 | 9.6 |
| the same traffic for each host on 48 hosts | 3.62, 3.49, 3.31 | 3.86, 4.00, 3.50 |
| idle: % of a core, MB | 0.15, 21.1 | 0.17, 21.3 |

So many lightly loaded switches take 6 to 16% more CPU time. Not mixing tenants adds only 2 to 3% to the tunnel's messages. The rest looks like cache
misses: such a switch wakes cold for about three packets, and the largest additions in a profile are 1.1% (`reuseport_select_sock`) and three of 0.7%.
Handshakes are about 10% slower, with the same message counts and the same profile; the cause was not found.

## What remains

- A flood that fills the link or the NIC's ring is dropped before any socket.
- If a flood begins while the switch is paused, it fills the shared queue once.
- Tenants that a hypervisor mixes in one GSO message share their losses.
- The program holds about 2,000 ranges, and fewer where `net.core.optmem_max` is small. Only a host on which about 1,000 ports of other tenants
  interleave with a flooder's exceeds that; the switch then logs a warning and leaves the flooder in the shared queue.
- Replaying held packets is bounded for each call, but is charged to whichever tenant's turn it falls in.
