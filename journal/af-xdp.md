# AF_XDP for the tunnel

**Decision: not kept.** Commit `f1b3519` has it, and `9817f08` reverts it.

## The problem

With 512 peers nearly every tunnel datagram travels alone, so GSO and GRO save nothing and one core is full at 0.1 Mpps.
A loop that only sends and receives single frames ran at 0.52 to 0.61 Mpps with AF_XDP on veth, and at 0.22 to 0.26 with UDP.

## What was built

`switch.xdp_interface` gave a switch with one worker an AF_XDP socket on queue 0, beside its UDP sockets.

- An XDP program redirected tenants' datagrams for the tunnel address. Peer messages, fragments and everything else went to the
  kernel. It was attached through a BPF link, so that after a crash the keeper's UDP sockets would queue packets as before.
- A message of one segment left through the TX ring, if the kernel's ARP table had the peer. Runs of segments still used UDP with GSO.
  So sending used the cheaper path for each message, and only receiving could get worse.

It had no support for several workers or queues, peers behind a router, a planned restart, or counting the ring's overflows.

## Results

```sh
git checkout f1b3519
sudo bench/datapath/run.py --systems veth-udp veth-xdp --workers 1 --suites small scattered [--rate N --seconds 1]
```

Both systems route host 0's tunnel over the same veth pair, which allows only AF_XDP's copy mode. The VM link is UDP in both.
The runs alternated on an idle machine, with tags, replicas and every verdict checked.

| Case | UDP | AF_XDP |
| --- | --- | --- |
| 3 peers, peak Mpps (one run) | 3.96 | 1.66 |
| 3 peers at 2 Mpps: packets lost | 0, 0, 0 | 1.3%, 4.5%, 3.4% |
| the same: cores | 0.83, 0.80, 0.88 | 0.86, 0.84, 0.89 |
| 512 peers at 0.1 Mpps: cores | 0.99, 0.99, 0.99 | 0.96, 0.94, 0.96 |
| the same: p50 us | 983, 688, 492 | 377, 377, 459 |
| the same: p99 ms | 4.7, 2.2, 1.8 | 0.95, 1.4, 1.8 |

The peak with 512 peers was not measured.

On batches, AF_XDP lost packets while the switch still had a fifth of its core free. XDP runs before GRO, so each segment becomes a frame
of its own. The likely limits are the sending peers, which pay for that on veth, and the ring of 8,192 frames; they were not told apart.

On scattered traffic it lowered the latency, but the core was still nearly full. The loop's factor of 2.3 applies only to the tunnel's
share of the work: the VM link, the pipeline, and the receiving peer's IP and UDP layers and wake-up cost the same.

## Why it was not kept

It reached a p99 under 1 ms at 0.1 Mpps in one run of three, where the target is 1 Mpps, and it more than halved the peak on batches.
It also needs `CAP_BPF` and `CAP_NET_ADMIN`, and puts all tenants in one ring, so that one tenant's flood would drop the others'
packets ([tenant-queues.md](tenant-queues.md)).

A NIC with zero-copy AF_XDP might change the result. None was available.
