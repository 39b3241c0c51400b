# Ethernet ports

A KVM guest could not attach at all: ports carried bare IP packets, and a stock guest needs ARP, neighbour discovery and DHCP before it sends one.

## Which side of the device

| Option | Why not, or why |
| --- | --- |
| The switch opens the TAP device's queues | The hypervisor has them open. A second device and a bridge for each VM would be needed, which Nova's `tap` type does not create. |
| vhost-user | Faster, but the switch would map guest memory and own the rings through restarts. Not tried. |
| A TUN device and `tc` redirects | ARP and the destination MAC address would be lost on the way. Not tried. |
| Packet sockets on the device's host side | Chosen. With `PACKET_VNET_HDR` they read and write the same messages as a TUN queue, so the readers, the delivery guard, the slow writers and the handover are shared. It works for a veth end too. |

The privileged holder of [TUN ports](tun-ports.md) opens them, and `PACKET_FANOUT_EBPF` takes the same steering program. `PACKET_FANOUT_HASH` would put a flow's
fragments in another queue than its whole datagrams. `PACKET_QDISC_BYPASS` drops a burst that the device cannot take whole, as a guest without offloads needs, so the device gets `noqueue` instead.

A packet socket only copies frames, so the guest would also reach the machine's own stack. A `tc` ingress filter runs after packet sockets and drops everything. It is a one-instruction
classic BPF program, because one kernel that was tried had neither `matchall` nor `gact`.

`port adopt` asks the local switch, not the API, which port a device name stands for, so a VM restarts during a controller outage. Clients may choose port IDs, and the name has only 40 bits of
one. A name that two of the host's ports have therefore selects neither, and the device's alias records its first port.

## No frames in the tunnel

Carrying Ethernet would need flooding or a second address table, and every verdict is about IP anyway. So a link has only the guest and the switch, and the tunnel's format is unchanged.

libtins was the only Debian library with both DHCP versions and neighbour discovery. Debian 12 has its 4.0, it allocates for each layer and reports a malformed packet by an exception, which a guest
could cause at will. The messages are a few fixed fields and a list of options, so the existing `Reader` and `PacketBuilder` do.

## What a MAC address decides

A real switch delivers by MAC address alone, so a stale neighbour cache loses traffic for half a minute after a failover or an address's reuse. Here the address is only a choice among the
owners of the destination, in place of the active owner. A tenant without shared addresses needs no lookup, and only ports with address pairs are indexed.

- A pin outranks it. Otherwise a server without a route to an appliance would answer the client directly, which the client's switch refuses.
- A claim outranks it, unless the sender is the active owner, so a virtual IP moves with its edit although no guest hears of it.
- A virtual IP that is a *next hop* still needs the guest's cache updated. One idea was to encode the next hop in a synthetic MAC address. That fits IPv4, but IPv6 would need an index of hashes.
  Relaying the owner's gratuitous ARP would need a message to every host of the network, and would be lost during a restart. Instead each switch derives the announcement from the claim in its policy.

The cost: a UDP flow to an owner that is not the active one stays on the slow path at its opener, because the fast path's flag means "this entry is where the address resolves".

## Multicast VRRP

A verdict needs a responder that owns the destination address. A multicast flag in the header would have needed its own verdicts, entries and lease rules. The advertisement is instead the payload
of a unicast packet of protocol 112 to each other owner, which needs none, and the receiving switch delivers the inner packet. It works for TUN ports too.

## MAC addresses and subnets in the policy

Release 0.3.0 rejects a new kind of change and drops unknown port fields, and a snapshot must equal the sum of the deltas. Publishing everything when the cluster version rises would be one record
of every port, or another stepwise upgrade. Each row instead has a flag that its first write at version 4 sets. Binding a port is such a write. An older port without a MAC address is still reachable:
ARP answers with the switch's own. The cost is one manual update of a port that was bound before the upgrade and then gets an Ethernet device.

**A wrong guess:** that a flag, once set, stays. Restoring the backup from before the upgrade cleared it and cut off every such guest. A restore rewrites the whole policy anyway, so it now sets all flags.

## Live migration

Nova activates the destination's binding only after libvirt has told it that the VM has moved. So the destination's switch asks for the port itself when QEMU's RARP frame arrives, as a claim
request without addresses. The controller grants it only to the host that the operator has named.

`bench/ethernet_ports.py migration`, alternating, on four cores of a machine with a load average of 90: the guest was silent for 33, 34, 25, 30 and 22 ms longer than QEMU's own pause, and on a Linux
bridge for 20, 26, 26, 29 and 25 ms. So most of that is not the switch's. One later run, beside the test suites, took 149 ms against the bridge's 25. Its cause was not traced; unlike a bridge, this path waits for a commit. Activation through the API was not measured. Packets that reach the source's device during the pause are lost on both.

## Throughput

One TCP stream between two hosts with one worker each, on the same loaded cores, before bursts passed the pipeline whole: veth pairs carried 3.30, 2.80 and 2.06 Gbit/s, and TUN devices 3.10, 3.39
and 3.05. That is too noisy to call them equal.

On an idle machine, at 3bfc7599 and 4d1d3361, one stream carried 4.1 to 5.3 against 4.4 to 5.8. Eight streams with four workers carried 7.1 to 9.0 against 8.6 to 16.2, so Ethernet ports
scale worse. On two cores they did not differ (4.4 against 3.7), which points at a serial part and not at the cost of a packet. That part is not identified.
There, 24 migrations added 10 to 43 ms, and 24 on a bridge 11 to 47, so the 149 ms were the load's.

**The serial part was the benchmark's.** `iperf3 -P 8` has one thread, which was 96 to 99% busy in every slow run, half of it in the kernel's copy. Both kinds of port then carried either 7 to 10 Gbit/s or 13 to 15,
and veth had the higher rate in five turns of seven. We guess that the level depends on which cores share a cache. With a process for each stream, five runs in turn gave:

| | Ethernet | TUN |
| --- | --- | --- |
| 8 streams, 4 workers, Gbit/s | 19.3, 17.5, 18.4, 14.3, 15.4 | 18.0, 19.0, 21.3, 19.9, 17.3 |

The medians differ by 8%, which is less than either range, but Ethernet was lower in four turns of five. The profiles of the two switches had the same functions at the top. Ethernet adds a header for each delivered segment, about 1% of the time,
and a pass through the veth's backlog queue. Each run also hashes its 8 streams anew to a device's 4 queues. A cache of the header was not built, because these runs could not show its gain.
