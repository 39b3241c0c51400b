# The rule classifier

The first design, up to "Caches", was released as 0.1.0; its code and `alternatives_bench` are in commit `66ecf24`.
[One index for a tenant](#one-index-for-a-tenant) replaced it.

## Problem

After a wide edit, every live connection of a tenant is reclassified by its next packet. At 3 Mpps a packet has 333 ns,
so keeping 70% of the throughput while *every* packet is stale leaves 143 ns for a verdict, which is two lookups (egress
and ingress) in up to 1,000 rules each. A rule edit must also be applied on the forwarding thread in well under 1 ms,
and 2,000 switches each hold dozens of tenants, so build time and memory count as much as lookup time.

A rule has only two dimensions. Protocol and port, or ICMP type and code, fold into one 24-bit range. The remote is a
prefix, a security group or an address group.

## Prior art

- **Open vSwitch**, `lib/classifier.h` (the 2010 version was the one opened): one hash table per wildcard pattern, all
  searched for the highest priority. Measured below as tuple space, and rejected: cost follows the number of distinct
  prefix lengths, and port ranges do not hash.
- **OVN**, `lflow_handle_addr_set_update`: address sets are expanded into OpenFlow flows, and its comment lists the
  cases in which an update cannot be incremental, such as one set used by overlapping rules. Taken as the warning:
  a rule here holds a pointer to its group, so a group edit rebuilds nothing.

## Options

`benchmarks/alternatives_bench`: one lookup, packets drawn from inside random rules, every result checked against the
linear scan. The rejected designs handle only IPv4 prefixes, which favours them. Best and worst of five interleaved
runs on a busy 32-vCPU EPYC VM; the spread is mostly whether the core's other hardware thread was in use.

| Design | acl1 (ns) | fw1 (ns) | 1,000 random (ns) | 10,000 random (ns) | Best build, 1,000 / 10,000 | Memory, 1,000 / 10,000 |
| --- | --- | --- | --- | --- | --- | --- |
| linear scan | 217-398 | 137-277 | 219-374 | 2,204-4,382 | 5 / 56 us | 16 / 160 kB |
| AVX2 scan | 57-97 | 42-48 | 64-108 | 586-836 | 8 / 83 us | 16 / 160 kB |
| tuple space | 62-100 | 92-99 | 181-321 | 307-555 | 33 / 516 us | 67 / 692 kB |
| interval bit vectors | 35-37 | 38-53 | 56-105 | 662-1,221 | 129 / 69,000 us | 527 / 42,000 kB |
| **digit bit vectors** | 56-105 | 44-91 | 46-89 | 351-611 | 56 / 963 us | 45 / 551 kB |

- **Interval bit vectors** (one vector per elementary interval) are the fastest on ClassBench, whose rules share few
  distinct bounds, but memory and build time are quadratic when bounds differ. One edit of a 10,000-rule group would
  stop forwarding for 70 ms.
- **The AVX2 scan** was the surprise: it ties with the winner on ClassBench and builds seven times faster. It needs a second code
  path for other processors, and four times the data for IPv6, and it reads the whole table where the bit vectors read
  14 rows.
- **Digit bit vectors** were chosen: one row per value of each 4-bit digit of the key. Size and build are linear, there
  is no search, the code is plain SSE2, and IPv6 is only more digits. They are a filter, exact for prefixes; candidates
  get the exact test, which is also where groups are looked up. Tables of up to 16 rules are only scanned.

## Steps, and wrong guesses

`benchmarks/store_bench`, `ComputeVerdicts`: both port lookups and both halves, in a tenant of 10,000 ports, with a
quarter of the rules naming a 50,000-prefix group. Three alternating runs, in ns.

| Version | 4 rules | 1,000 in one group | 1,000 in 5 groups | 1,000 in 20 groups |
| --- | --- | --- | --- | --- |
| first: all digits, then one block at a time | 371, 144, 245 | 747, 471, 541 | 1184, 776, 1196 | 3045, 1820, 2713 |
| the port's verdict fields in 32 adjacent bytes | 442, 156, 107 | 878, 457, 855 | 1210, 894, 1454 | 3190, 2454, 3356 |
| service digits first, and stop if no rule is left | 506, 172, 195 | 760, 377, 604 | 952, 436, 576 | 1562, 1201, 1352 |

- The guess was 20 ns per lookup, from counting loads. It was 100. `perf annotate` showed about 150 instructions per
  256-rule block, mostly selecting rows and not combining them. Blocks of 1,024 rules pay for that once: 1,000 random
  rules went from 76, 100, 73 ns to 45, 73, 89 ns, and 10,000 from 503, 782, 557 to 308, 586, 407. ClassBench became
  slightly slower (69, 93, 63 to 75, 80, 88 on acl1), because its packets often match in the first block.
- With few rules the time is not classification at all, but cache misses on the remote port and its index slot (the
  profile puts 94% of `ComputeVerdict` on its first load). Reordering the port's fields showed no gain above the noise.
  It stays because it costs nothing.
- Stopping after the service digits halved the cost for ports with many groups, since most groups have no rule for a
  given L4 port.
- `Store::PrefetchPort` for a batch of 32 before judging it overlaps the misses on remote ports. Best and worst of five:
  383-547 ns became 84-186 with 4 rules, and 428-823 became 297-384 with 1,000 (157 in the best later run).

## Caches

After those steps a verdict in the worst case took 150 to 430 ns. In a revalidation storm, `perf annotate` put a third of the classifier's time
in the 16 dependent loads of the address group's search, a quarter in two cache misses on the way to the rule, and the rest in the
bit vectors. [connection-table.md](connection-table.md#making-a-revalidation-cheaper) has each remedy's gain.

- **Membership.** Only ports' addresses are ever looked up, so a group of 256 or more IPv4 prefixes has a direct-mapped cache of up to
  8,192 answers. An edit clears it.
- **Rules in the table.** A table holds what a lookup reads of each rule, in 32 bytes, instead of a pointer.
- **Shortlists.** Per service, a table caches the one or two rules that can decide it, or the fact that there are more. With a shortlist
  the bit vectors are not read.

Both caches hold pure functions of one object and die with its next edit, so they need no argument about epochs. What the shortlists
cost elsewhere, in ns, over three alternating runs:

| Case | Without | With |
| --- | --- | --- |
| acl1 | 70-75 | 86-98 |
| fw1 | 66-72 | 57-103 |
| 1,000 random rules | 56-72 | 45-68 |
| 10,000 random rules | 325-475 | 327-544 |
| `ComputeVerdicts`, 1,000 rules in one group | 167-224 | 69-142 |
| the same in 20 groups | 650-924 | 431-962 |
| memory for 1,000 rules | 62 kB | 94 kB |

"With" also has the inlining. ClassBench loses about a quarter: many of its rules share a service, so the cache only says to use the bit vectors.
Security groups mostly name one service for each rule, so the shortlists stay. An edit of one address or rule takes as long as before.

## One index for a tenant

The bit vectors failed at the quotas in three ways. Rules that name address groups were tested one by one, 1.7 ms for 199,800. An edit
rebuilt its whole table on the forwarding thread, 0.54 ms for 10,000 rules. And a port paid for each of up to 256 groups.

The replacement is a trie on the service whose nodes hold persistent trees with summaries (`classifier.h`). Considered and not built:

- **Bit vectors in blocks of 64, ordered by remote.** Every block must still be read, an estimated 80 us at the quota.
- **Ranges split into aligned cells.** A random range has about 14, so memory and edits grow by that factor.
- **A tree for each security group.** The floor would be 256 searches.

`classifier_bench` has 108 shapes of 199,800 rules: three kinds of remote, four of ports, membership in none, all or every other remote,
and three layouts of security groups. Each figure is the CPU time of 300 verdicts from a cold cache, one run, on a 32-vCPU VM with a
load average of 45 to 85.

| Step | Median shape | Shapes above 50 us | Worst |
| --- | --- | --- | --- |
| summaries with ranges of ports, remotes and groups | 2.2 us | 33 or more | 11,944 us |
| ranges ordered by the boundary that they cross; a 32,768-bit filter of the port's groups | 2.1 us | 28 or more | 2,755 us |
| address groups asked one by one until four have not matched | 2.3 us | 18 | 3,437 us |
| exact sets of groups in inner nodes; an address's groups cached | 2.5 us | 0 | 40 us |

The wrong guess was that the third step was enough, because groups that alternate with a port's seemed contrived. The heavy-tenant
workload, written without sight of the index, has exactly that shape. Its four tenants had 4% of their packets delivered, and their
neighbours lost 8.6%. With exact sets the neighbours lost nothing, and the four had 99.7% delivered at 66,000 packets/s.

What it costs elsewhere (`store_bench`, CPU time, one run each on the same busy machine, before the last step):

| | 0.1.0 | Now |
| --- | --- | --- |
| prefetched verdict, 4 rules | 108 ns | 119 ns |
| 1,000 rules in one group | 80 ns | 167 ns |
| 10,000 rules in one group | 249 ns | 241 ns |
| 1,000 rules in 20 groups | 484 ns | 322 ns |
| an edit of one rule among 10,000 | 542 us | 2.3 us |

## A limit on the rest

A match is a conjunction of three sets, and a summary describes each alone. If the rules that cover a port alternate with those that name
one of the remote's groups, and all their ranges cross one boundary, every subtree looks promising. Reading all 199,800 rules takes 2 to
3.5 ms. So `TenantClassifier` counts the rules and summaries that a verdict reads. It caches verdicts of 1,024 or more and charges them
to the tenant, whose packets that need a verdict wait once it is over its share.

The first version gave each tenant a quarter of the thread, and four tenants took all of it. The quarter is now divided among those that
had a costly verdict in the last second. One verdict is not interrupted, so a neighbour's packet can still wait for one.
