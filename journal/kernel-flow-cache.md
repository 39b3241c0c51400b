# The kernel flow cache

**Problem.** Every packet crosses two switches in user space, with four wake-ups and four copies. Parallel TCP reached a tenth to a third of the kernel's VXLAN.
A tc eBPF prototype without a policy was the only design that reached it.

**Decision.** `src/switch/flow_cache` caches the switch's verdicts in tc programs. It is an **experiment**: only the development program `epochwall-cached-switch` has it.
The fault workloads and the simulator use the UDP VM link, which the cache does not serve, and it has never run on a NIC.

## Evidence

- `tests/e2e/ethernet/test_flow_cache.py` has edits, restarts, kills, pauses, partitions, deletions, a migration and a key rotation. It catches seven broken variants: without the token,
  the run, the expiry, the tag, the sequence numbers, the barrier, or the wait after a kill. The run and that wait first survived, and got tests of their own.
- A tester (a model) ran the audit with `--ethernet-share 1` on three seeds of 70 s, and all passed. Only a few percent of their packets were cached.
- The other tests of `tests/e2e/ethernet`, with QEMU guests on TAP devices, ran once with it on. One failed, `test_a_virtual_ip_follows_its_new_owner[switch_down]`, and I kept no log.
  It then passed 16 times with the cache and 16 times without.

## Design

| Question | Chosen | Rejected |
| --- | --- | --- |
| Edits | The control thread reads every entry's verdict again, at each delivery barrier and every 250 ms. An edit counts as enforced after that, and after an RCU grace period if an entry was removed. Allowed flows never leave the kernel. | An epoch check that sends stale flows to the switch: the prototype lost 27% of allowed packets at 10 edits/s. A change log in the kernel: it cannot describe address groups. |
| Leases | An entry has the expiry of the lease for its verdict's epoch, and every packet compares it with the clock. | One lease for the host: an entry may have adopted a newer stamp, and a tenant may lag. |
| Order at installation | A missed packet gets a token, added to its IPv4 header checksum. The kernel forwards only while the switch has sent the packet with the last token. | Counting misses: one overflow breaks the count for ever. A fingerprint of the last miss: unconnected UDP repeats it. A time: the kernel may enqueue long after reading the clock. |
| Order between the two senders | The header has a run number, which changes after each of the sender's misses. A new run starts with a miss at the receiver. | Parsing the switch's own datagrams in the kernel: they come in GSO batches of several flows. |
| Packet sockets see a frame before tc | They accept only a marked copy, which the program sends through the device again. | A lookup in the socket filter too: a change between the two lookups loses or duplicates the frame. |
| The tag | SipHash-2-4 of the header, the outer addresses and the inner 5-tuple. An entry has the state after the constant words, so a packet costs 10 rounds instead of 28. | A constant AES tag for each flow: every new stamp would be a miss at the receiver. Linux 6.1 offers programs no AES. |
| The pipeline | Unchanged. A wrapper around each worker's input finds busy flows, and seals the kernel's datagrams again in the ordinary format. | Hooks in the fast path, which every user would pay for. |
| Closes | A SYN, FIN or RST removes both directions before the pipeline sees it. The kernel's last sequence numbers go to the table, so that a RST is still checked. | |
| Restarts | A handover removes all entries first. After a kill, the new process reports no barrier for 1.8 s, because the old programs may still send. | Adopting the old maps, which needs `CAP_SYS_ADMIN` and a stable layout. |

A flow is busy after 8 packets in 4 s, and its entry ends after 10 idle seconds. There are 262,144 entries, one for each direction. A tenant gets none while it has as many as are free.

The datagram has option type `0x89` and the layout of `layout.h`. It has no sequence number, because a burst's segments share a header. So whoever captures one can inject any payload into
that flow for as long as it is allowed. Its source port is the one that the switch uses, so both take one path through the underlay.

## Speed

The first figures are from four busy cores, with one worker.

| Case | With the cache | Tuned VXLAN |
| --- | --- | --- |
| 16 streams between 8 pairs, Gbit/s | 39.4, 33.7, 34.4 | 31.8, 26.8, 31.4 |
| HTTP with 64 clients, thousands/s | 74, 77, 84 | 71, 78, 68 |
| small packets, Mpps | 0.229, 0.225, 0.227 | 0.128, 0.135, 0.138 |

With two workers the first two ratios were 1.01 and 0.77. Without the cache, those ports had 8.3 to 9.1 Gbit/s and 22,000 to 48,000 requests/s.

Streams match tuned VXLAN. HTTP (1.08x) and small packets (1.68x) miss the prototype's 1.33x and 2.7x.

- A small packet takes 8.8 us of the generator's cores against 14.8 us with VXLAN. Both include its send and receive on packet sockets, which the prototype's AF_XDP source and dropping sink made far cheaper. So the ratios are not comparable.
- The profile is flat. The two programs have 6% and the hash lookups 5%. The device's packet sockets, which the prototype lacked, steer and filter every frame in both directions before they reject it.
- At 0.1 Mpps each switch still uses 0.44 cores, for the flows below the threshold and for the refresh. Ten edits a second lost and reordered no packet in three runs, and did not raise that, but raised the p99 latency from 5 or 6 ms to 9.
- `bpf_redirect_peer` for delivery gave 0.224, 0.198, 0.276 Mpps, against 0.227: nothing that the noise lets one see. It also excludes TAP devices, so it is not used.
- Not tried: `PACKET_FANOUT_FLAG_IGNORE_OUTGOING`, a lower threshold, and hundreds of peers. The kernel sends each packet alone, so their number should matter little.

### On 32 idle vCPUs

eb7988e5 with 8 workers. The hypervisor withheld 30% of the CPU time in the first run.

| Case | With the cache | Tuned VXLAN | Ratio of the medians |
| --- | --- | --- | --- |
| 16 streams between 8 pairs, Gbit/s | 35.5, 42.8, 44.9 | 103, 115, 109 | 0.39 |
| HTTP with 64 clients, thousands/s | 196, 233, 235 | 115, 161, 181 | 1.45 |
| small packets, Mpps | 0.05, 0.65, 0.70 | 0.36, 0.50, 0.53 | 1.30 |

At the peak of small packets the switch still uses 7.5 cores, probably because its workers poll for the flows below the threshold.

**The streams are limited by the receiving switch.** In one more run (39.8 Gbit/s), the sender's kernel forwarded all but 935 of 11.1M segments. The receiver's forwarded 8, although it had the entries, and its switch delivered the rest
in 21 s of CPU time, while the machine was 60% idle. On three cores of another machine, both kernels forwarded over 99.9% of them. Two causes fit, and I did not separate them: that machine's kernel may be unable to remove
a burst's headers, as Linux 6.1 is, or a saturating stream may never get its turn (the first guess below, which would then be right).

## Wrong guesses

- I expected a saturating stream never to leave user space, because the last token always has successors in the queue, and designed a way to delay its ACKs. It was not needed:
  all 16 streams were cached after about 100 packets each. Nothing guarantees that, and a stream that misses its chance is only slow.
- The first packets vanished on loopback. They kept the guest's `PACKET_OTHERHOST`.
- The first benchmark gave 7.5 Gbit/s against 28 for VXLAN. The loopback device cannot offload a tunnel's segmentation, while VXLAN's underlay was a veth pair. `veth_underlay.py` gives both the same one.
  A NIC that cannot segment behind 100 bytes of headers would behave like loopback.
- Two test runs showed reordering, and I suspected the tokens and the softirq backlog. It was the guest's own ARP queue: without the cache, 1,200 new flows had about 500 reordered
  datagrams after a flush of the guest's neighbours, and none otherwise. The tests now resolve the address first.
- A test changed the VNI of a captured datagram and expected a drop. The kernel delivered it to the right port, because it reads no field that the entry already has.

## What it lacks

- The fault workloads, a model in the simulator, and an audit with busy flows.
- A run on a NIC, whose queues may reorder a flow when its sender changes from a worker to the kernel. Debian's Linux 6.1 accepts both programs (checked once under QEMU), but has forwarded no packet.
  It cannot remove the headers of a whole burst, so on a virtual underlay its receiver leaves bursts to the switch.
- IPv6, TUN and UDP ports, routers, gateways, addresses with several owners, and connections within one host. They stay in user space.
- Order for a packet with IPv4 options, which the programs do not parse.
- A gate for mixed clusters: an installed switch drops type `0x89`. A switch needs `CAP_BPF`, `CAP_NET_ADMIN` and `CAP_PERFMON`, which the package does not grant.
- Path counts. Cached packets are in `flow_cache_packets_total`, but in no `tunnel_loss`. They also bypass the host's netfilter, the fair scheduler and every route but those of the tunnel address's device.
