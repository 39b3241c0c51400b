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
