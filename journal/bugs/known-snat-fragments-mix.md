# Fragments of two VMs behind one SNAT address were reassembled into one datagram

**Found by** a review of the design, and shown by an independent tester (a model).

**How it showed.** Two VMs on two hosts sent 2,000-byte datagrams with equal IPv4 IDs to one Linux server. With UDP checksums none of 40 arrived.
Without, as VXLAN sends them, the server got 20 that had the start of one VM's datagram and the end of the other's.

**Cause.** The translation kept the ID, although up to 63 blocks share the source address.

**Fix.** `Ipv4IdTranslator` (`src/switch/pipeline/ipv4_ids.h`).

- A block uses only its own L4 port numbers as IDs, as in RFC 7597, section 8.3.3. That follows from the policy alone, so it holds across hosts, restarts, wipes and migrations.
- It applies to every packet without DF, because a later router or a hairpin's receiver may fragment it, and to the fragments that the switch makes. A TCP burst without DF is segmented first.
- 768 of a block's IDs are for fragmented datagrams. Each destination and protocol gets them in turn, and skips those whose datagram has not left whole. The rows survive a kill.
  Whole packets have the other 256, so that they do not hasten that reuse.

**Twins.**

| Case | Result |
| --- | --- |
| ICMP, hairpins, and packets that the switch splits | take the same path |
| A server sends with one ID to a port's SNAT address and to its floating IP | Both became one datagram in the VM. An inbound ID now changes if an incomplete datagram has it. |
| IPv6 | is not translated |
| A floating IP or a block changes its VM within a project, while the server still has part of a datagram | open |

**What remains, and why.** The former owner may have left any of its IDs incomplete at any server, by a loss that no switch sees. A new owner can avoid them only by
sending no fragment for the server's reassembly timeout, up to 120 s, or by having other IDs. An address can move any number of times in 120 s, so no division of 16 bits gives
each owner its own. Any address that moves between two machines has this limit. Between projects, the quarantine of 180 s is that wait.
For the same reason, a VM's first datagrams after a wipe or a migration may meet its own incomplete one. They start at the VM's own ID, so a stack that counts its IDs does not.

**Review.** An independent reader (a model) accepts that no choice of IDs closes the last case. The wait of 120 s would, at the cost of the new owner's fragments, and was not tried. So it is an open bug, not an unavoidable limit.

**The wait, examined.** It was not built. A router beyond the gateway may fragment any packet without DF, so the new owner could send none of those either, or would need DF forced on them.
Each move of a floating IP, and each failover of a virtual IP behind one, would then drop allowed datagrams for two minutes, to prevent a mix that needs a lost fragment, an equal ID and no UDP checksum.
Giving each move its own part of the IDs, and waiting only when the parts run out, needs a counter for each public address in the policy, and makes every floating IP reuse its IDs sooner.

**Cost.** One VM reuses an ID for a destination after 768 fragmented datagrams instead of up to 65,536. Linux discards an incomplete datagram after 64 later fragments of its source
(`ipfrag_max_dist`), long before that. A receiver without that rule, on a lossy path, depends on the L4 checksum sooner.
An ICMP error quotes the translated ID. A datagram whose fragments straddle the upgrade of its switch is lost. A port that sends fragments takes one page of the table.

`ForwardSnat/50000/24` of `pipeline_bench`, whose packets have DF, in three alternating runs: 3.11, 3.10 and 3.10 million packets a second before, and 3.06, 3.08 and 3.06 after.

**Rejected.**
- The VM's ID modulo 1,024. It needs no state, but two sockets of one VM would collide 64 times as often.
- IDs from the gateways. They could share all 65,536, but a restart, or a change of the set of gateways, would let two VMs collide again.
- Reassembling before the translation. Routers beyond the gateway still fragment and interleave, and a revocation must stop the rest of a datagram.

**Test.** `Ipv4IdTest`, and `test_fragments_of_two_vms_behind_one_address_do_not_mix` with the kernel as the receiver. `test_fragments_of_a_floating_ips_two_owners_do_not_mix` is expected to fail.
