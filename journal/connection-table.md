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
forwarding touches, 40 that only classification does, and 24 that only IPv6 does. With 11 to 21 bytes of index an IPv4 entry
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
gain shows there. A mean of 12 Mpps has not been reached.

## Lazy revalidation beside an eager sweep

250,000 entries, 1,000 rules per VM, a group of 50,000 prefixes, on the idle machine at commit 341cf62:

| | Rate | Longest call of 256 packets |
| --- | --- | --- |
| no edit | 7.7-8.2 Mpps | 0.09-0.11 ms |
| the 262,144 packets after an edit, of which 41% revalidate | 3.3-3.7 Mpps | 0.16-0.20 ms |
| the same with uniform traffic, of which 62% revalidate | 2.7-3.0 Mpps | 0.20-0.23 ms |
| reclassifying every entry at once | 57-59 ms per edit | |

An eager sweep would stop forwarding for 58 ms, or delay enforcement by as much, and one core could take only 17 such edits a second.
Lazy revalidation enforces at once and pays only for connections that send. It misses the goal of 70% of steady throughput: for
those 75 ms it runs at about 43%, because a verdict over this policy costs more than forwarding does. Prefetching the remote port
and the rule column for stale entries made no difference that showed through the noise (2.9-3.5 Mpps before, 2.6-4.0 after). It stays
because verdicts in a 10,000-port tenant do miss the cache, and this benchmark has 80 ports. Finer change tracking, so that an edit
makes fewer entries stale, is the next thing to try.
