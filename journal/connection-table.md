# The connection table and the packet pipeline

## Prior art

I read parts of Open vSwitch's `lib/conntrack.c`, `conntrack-tcp.c`, `conntrack-tp.c` and `ipf.c` (commit d6a632a9b), and OVN's
`ls_in_acl_hint` flows in published logical-flow dumps.

| There | Here |
| --- | --- |
| OVS cleans expired entries in resumable slices | taken: 1,024 slots a tick |
| OVS builds an ICMP error's key from the quoted packet, and keys echo by identifier and type | taken |
| OVS hashes both directions alike, with the zone in the key | rejected: the key is the local port and the tuple as its VM sends it. The port implies the network, a reused address inherits nothing, and a port's entries can migrate by themselves. The price is two entries for a same-host connection, which then takes the same code path as any other. |
| OVS tracks TCP windows and calls what falls outside invalid | rejected: two trackers see different losses. 16 bits of sequence per direction only tell a real FIN or RST from a stray one. The captured sessions in the replay test lose no packet, and each close is recognized. |
| `ipf.c` collects whole datagrams, with one limit of 1,000 fragments by default and a minimum fragment size | rejected: one tenant could use up the limit. The sending switch remembers first fragments per port and copies their L4 fields into the tunnel header, so nothing is reassembled and the receiver has no state. |
| OVN keeps a denied connection with `ct_mark.blocked`, and commits it again when an original-direction packet is allowed | taken, except that its re-evaluation matches `!ct.rpl`. Here replies revalidate too, or a streaming server would outlive its rule. |

## Layout

An entry with IPv6 addresses and four rule numbers is 128 bytes before any index. Three columns solve that: 64 bytes that
forwarding touches, 40 that only admission and queries do, and 24 that only IPv6 does. With 11 to 21 bytes of index an IPv4 entry
costs 115 to 125.

The index is private memory and is rebuilt at start. In the file it would make attaching instant, but it would need crash
consistency and a stored hash secret, and could not grow in shards.

`table_bench`, ns per lookup with uniformly random keys, three runs on a machine with a load average above 100:

| Layout | Bytes per entry | 50,000 | 250,000 | 2,000,000 |
| --- | --- | --- | --- | --- |
| index and columns, no prefetch | 121 | 47-81 | 98-129 | 182-238 |
| index and columns, prefetched | 121 | 65-75 | 87-100 | 115-159 |
| `absl::flat_hash_map` with whole entries in its slots, prefetched | 169-271 | 86-110 | 125-254 | 277-358 |

The flat map also moves entries when it grows, so it could not be the state file or give backups stable slot numbers.

The first plan trusted the stored verdict after a restart. A flipped bit in its epoch would then allow a connection for ever,
and a second checksum would have to be atomic with it. Verdicts are now recomputed on first use, which loading the policy forces
anyway. Only an adopted stamp is lost, and the peer sends it again.

## The pipeline

`pipeline_bench`, 50,000 connections, skewed traffic. The floor is about 13 ns for the tag plus two dependent cache misses,
because 3.2 MB of entries do not fit a 1 MB L2. The rows below were measured side by side on a machine with a load average of
30 to 160, where the mean of one binary varies from 6 to 11 Mpps. So they give the fastest window of 16,384 packets, in Mpps, for
three runs.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| prefetch index cells and entries | 4.1, 5.5, 5.7 | 8.9, 11.9, 12.1 | yes |
| reuse the slot found while prefetching | 8.9, 11.9, 12.1 | 9.9, 10.1, 10.3 | no |
| on top of that, reset the parsed packet by copying a constant | 9.9, 10.1, 10.3 | 8.5, 9.0, 10.0 | no |
| on top of that, probe four cells without a branch | 8.5, 9.0, 10.0 | 10.2, 10.2, 10.6 | no |
| verify tags in batches, with single packets signed through the batch code | 7.3, 9.9, 10.0 | 7.9, 7.9, 8.5 | with the next |
| sign in batches too | 7.9, 7.9, 8.5 | 11.8, 12.7, 12.9 | yes |
| flatten the batch functions | 11.8, 12.7, 12.9 | 12.6, 12.9, 13.0 | no |
| prefetch 16 packets ahead, in batches of 64 | 8.5, 13.3, 14.2 | 12.8, 12.9, 13.2 | yes, though within the noise |
| batches of 128 | 12.8, 12.9, 13.2 | 10.1, 12.6, 12.8 | no |

The first version ran at 3.2 to 4.9 Mpps with 43% of its samples on the entry's first load, although it prefetched. GCC had
deleted the call: a function whose only effect is `__builtin_prefetch` counts as having none. It is inline assembly now.

Prefetching index cells while attaching took 250,000 entries from 37-57 ms to 13-20 ms under the same load.

On an otherwise idle machine, the version with only the first row (commit 341cf62) averaged 8.2 Mpps at 50,000 connections,
7.0-7.7 at 250,000 and 5.7-6.4 at 2,000,000, and opened 1.9M connections a second. The later rows have no idle-machine figure:
that run hit a time limit that I had set too low. Back on the loaded machine, side by side, that version averaged 6.9-7.9 Mpps at 50,000
connections and the final one 8.0-10.5 (fastest windows 7.7-8.9 and 12.7-13.1). At 250,000 the means were 6.4-7.1 and 5.4-7.2, so no
gain shows there. That version did not reach a mean of 12 Mpps.

## A second pass over the pipeline

**Method.** This machine runs a core at two speeds, a factor of 1.7 apart, by whether its other hardware thread is busy, and it has no
cycle counter. Running versions side by side on different cores, as above, measured mostly that: one binary gave 7.6 and 11.5 Mpps.
Here all versions share one vCPU in turns of 100 ms, on five vCPUs at once. Their ratios then mostly repeat within a few percent.

**The benchmark flattered.** Every segment had sequence number 0, the handshake lacked its SYN-ACK, and no backup was sent while
forwarding. Now numbers start at random and advance, and the backups that follow a position across a 64 KiB block are timed.
Together that costs 6% with 64-byte packets (9.96 to 9.38 Mpps) and 13% with 1,400-byte ones (3.78 to 3.30), which cross a block 57 times as often.

**Roofline.** The core runs at 3.05 GHz, so 12 Mpps is 254 cycles a packet. The tag takes 40 (13 ns in `tag_bench`). My estimate for parsing, hashing,
the header and the copy is another 50, which gives a floor of about 90 cycles if both cache misses are hidden. The changes below took the mean from 9.4 to
13.2 Mpps, and the fastest replay of each call from 13.1 to 18.6, which is 164 cycles. With 500 connections, where the table never misses, a packet is only
about 10% faster than with 50,000. So what remains there is instructions. At 2,000,000 connections misses are about half of the time.

50,000 connections, mean Mpps of five runs. Rows with the same baseline ran together.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| one software pipeline across a whole call instead of batches of 64, reusing the slot found while prefetching | 7.55 | 7.11 | the reuse |
| index buckets of one cache line, with eight hashes compared at once | 7.11 | 7.30 | yes |
| the table on huge pages | 7.30 | 7.39 | no |
| build the key in place | 8.19 | 9.69 | yes |
| reset the parsed packet by copying a constant | 9.69 | 10.26 | yes |
| inline the fast path | 10.26 | 10.51 | yes |
| a direct-mapped cache in front of the port map | 10.51 | 11.00 | yes |
| prefetch 24 and 32 packets ahead instead of 8 and 12 | 11.00 | 10.53 | no |
| 14 and 17 ahead | 12.11 | 11.89 | no |
| `prefetchw` | 12.11 | 12.06 | no |
| back to batches of 64 (at 250,000: 8.00 to 8.69) | 12.11 | 12.57 | yes |
| probe the whole batch, then read every entry in a loop of its own (at 250,000: 9.61 to 11.17) | 11.95 | 12.22 | yes |

- The largest gain was not memory. `packet.key = Hash(Key::FromTuple(...))` built the key on the stack in 2- to 8-byte stores and copied it in
  16-byte loads, and each such load waits for the stores to retire. `packet = {}` had become `rep stos`. Two changes that the first pass
  had rejected are among the gains: the noise had hidden them.
- Wrong guess: that misses spread evenly would overlap better than bursts. The opposite held. A short loop keeps dozens of page walks in
  flight; in a long one the reorder buffer covers one or two packets.
- Wrong guess: that the TLB is the limit and huge pages would remove it. At 50,000 entries they gave 1%. At 250,000, three runs side by side
  gave 7.0-7.3 Mpps against 4.9-7.9, which decides nothing, and shared memory has no huge pages by default.

### New connections

A million handshakes of three segments, with two backups sent and one held, in millions a second (four runs).

| Change | Rate | Kept |
| --- | --- | --- |
| before | 0.75 | |
| the pipeline and classifier changes | 0.84 | yes |
| list a tuple's entries by bucket, without copying keys | 0.88 | yes |
| send backups ahead of the flush only from a backlog of 2,048 slots, not of one message | 1.07 | yes |
| write a mirror's cell in place, with an unrolled checksum | 1.08 | no |

With a backlog of one message, an entry was sent after its SYN and again after the rest of its handshake. The 35 ms flush is unchanged.
Later runs gave 0.78 to 1.12. The largest single cost is the miss on a 16 MB index, for each of the three segments.

Through sockets, where the benchmark sends only SYNs, none of this shows. Three alternating runs at a load average above 100 gave 1.21-1.32M a
CPU second before and 1.23-1.28M after. The kernel takes 41% there, and no function more than 9%.

## Lazy revalidation beside an eager sweep

250,000 entries, 1,000 rules per VM, a group of 50,000 prefixes. The first version, on the idle machine at commit 341cf62:

| | Rate | Longest call of 256 packets |
| --- | --- | --- |
| no edit | 7.7-8.2 Mpps | 0.09-0.11 ms |
| the 262,144 packets after an edit, of which 41% revalidate | 3.3-3.7 Mpps | 0.16-0.20 ms |
| the same with uniform traffic, of which 62% revalidate | 2.7-3.0 Mpps | 0.20-0.23 ms |
| reclassifying every entry at once | 57-59 ms per edit | |

An eager sweep would stop forwarding for 58 ms, or delay enforcement by as much, and one core could take only 17 such edits a second.
Lazy revalidation enforces at once and pays only for connections that send. But for those 75 ms it ran at 43% of steady throughput,
against a goal of 70%.

### Making a revalidation cheaper

The edit now replaces a rule that matches every connection, so nothing could be skipped. Each row is the extra time per revalidated
entry and the share of steady throughput, as means of five runs by the method above. The machine's load differs between rows.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| the pipeline changes above | 325 ns, 50% | 295 ns, 49% | yes |
| do not write the deciding rules | 295, 49% | 270, 51% | yes |
| cache address group membership ([classifier.md](classifier.md#caches)) | 270, 51% | 186, 61% | yes |
| rules of 32 bytes, inside their table | 229, 57% | 216, 59% | yes |
| cache the rules of each service | 216, 59% | 169, 64% | yes |
| inline all of `ComputeVerdict` | 137, 63% | 106, 69% | yes |
| and all of `Revalidate` | 106, 69% | 97, 72% | yes |
| no look-ahead for stale entries | 97, 72% | 76, 76% | no |
| collect a batch's stale entries without a branch, and revalidate them in one loop | 97, 72% | 35, 88% | yes |
| the same loops in the steady state too, which makes that faster | | 85, 76% | yes |
| prefetch the remote ports, of 40 | 85, 76% | 93, 74% | yes |
| the same, of 10,000 | 212, 54% | 109, 71% | yes |

The 88% was too good: most of it was the gain of the short loops, which the steady state did not have yet.

**Deciding rules.** The design had each entry store the rules of its latest verdict. They are in the second column, so each revalidation
cost another miss and dirtied another page. Only queries read them, and a verdict that is not stale is by definition the one that the
applied policy gives, so queries now compute them. The 16 bytes stay in the format.

**Finer change tracking was not built.** It would help edits that concern few connections, but the edit that matters revokes a group that
covers a million, and there it only adds a test. It would also add a second argument for why a verdict still holds. A cache of whole
verdicts by port pair and service was not built either: this benchmark's 250,000 connections all differ in that key.

### Result

Three runs each, on the shared machine:

| The edit | Traffic | Remote ports | Share of steady throughput |
| --- | --- | --- | --- |
| denies nothing | skewed | 40 | 74-76% |
| denies nothing | skewed | 10,000 | 69-73% |
| denies half of the connections | skewed | 40 | 72-74% |
| denies nothing | uniform | 40 | 68-71% |
| denies half of the connections | uniform | 40 | 64-67% |

The longest call of 256 packets takes 0.14 ms. The eager sweep has gained too, and takes 27 ms for each edit. In this policy at most two rules cover
a service. One with more, such as many prefixes that may use any port, still takes the bit vectors, and its share will be lower.

## After tuning, on an idle machine

Three runs of `846ea82` on 32 idle vCPUs. The hypervisor withheld 46 s of CPU time in the second, and under 5 s in the others.

| `pipeline_bench` | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 50,000; 250,000; 2M connections, Mpps | 10.8; 8.88; 6.26 | 11.3; 7.02; 6.67 | 10.9; 9.34; 7.09 |
| whole handshakes, millions/s | 0.908 | 0.945 | 0.885 |
| storm, skewed: % of steady; the edit denies half; 10,000 remote ports | 75.1; 72.5; 69.4 | 76.1; 73.5; 70.0 | 73.3; 72.3; 69.6 |
| storm, uniform: % of steady; the edit denies half | 69.2; 69.4 | 68.1; 66.8 | 68.2; 69.9 |
| longest call in the skewed storm (median over edits), us | 158 | 99 | 147 |
| eager sweep, ms | 28.9 | 29.2 | 29.8 |

The mean of 13.2 Mpps on the shared machine did not repeat: the target of 12 is missed in every run.

| `bench/datapath/run.py --suites storm`, ms before and after the edit; no loss | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| p99.9, skewed, 70% of peak (2.7 to 3.0 Mpps) | 1.25, 4.19 | 4.06, 29.4 | 3.54, 3.67 |
| skewed, 30% | 1.70, 1.90 | 3.02, 1.70 | 1.05, 1.64 |
| uniform, 70% (2.4 to 3.0 Mpps) | 2.49, 6.03 | 3.54, 50.3 | 1.38, 1.31 |
| uniform, 30% | 1.25, 1.57 | 1.31, 5.50 | 1.38, 1.90 |
| longest delay at 50,000 packets/s, 1 prefix added | 4.72, 3.02 | 4.98, 5.50 | 6.82, 4.19 |
| 30,000 prefixes added | 1.38, 6.82 | 3.93, 7.34 | 4.98, 7.34 |

Delays of 1.4 to 6.8 ms occur without any edit, so this test cannot resolve a pause of 1 ms. But the large edit still gives about 7 ms in
every run, as it did before its decoding left the forwarding thread. The cause was not found.

From 20,000 to 1M entries resident memory grew by 152 and 151 bytes a connection, with the backups held for other switches. That leaves
out the IPv6 column, which `/dev/shm` allocates but the switch never touches. Idle with 20,000 entries: 0.14% and 0.12% of a core, 19 MB.
