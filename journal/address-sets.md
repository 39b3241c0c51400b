# Address sets

Up to "Results" this describes 0.1.0, whose code and `alternatives_bench` are in commit `66ecf24`.

## Problem

A group has up to 100,000 overlapping prefixes. One change must cost 20 us or less, whatever the group's size; removing
one of two overlapping members must keep the other's addresses; a rewrite that covers the same addresses must invalidate
nothing; and a lookup is part of every verdict that names the group.

## Prior art

- **Neutron**, `neutron/db/address_group_db.py`: members are canonicalized (host bits cleared) and form a set. Taken. Each
  add or remove loads the whole group and compares strings, which is linear in the group. Rejected.
- **OVN**, `lflow_handle_addr_set_update`: updates are differences, not whole sets. Taken. It expands members into flows;
  see [classifier.md](classifier.md).

## Design

Members are a B-tree ordered by (first address, length), in which a prefix directly precedes everything inside it. The
coverage is a separate set of merged intervals. Adding is an interval insertion. Removing looks for an enclosing member,
and otherwise uncovers the gaps between the members inside the prefix.

Two observations kept this short:

- An enclosing member must lie within the same merged interval, so the search over shorter lengths usually stops before
  its first lookup. No per-length counts are needed, for IPv6 either.
- If an update's additions are applied before its removals, coverage only grows and then only shrinks. Any step that
  changes it is then a net change, so "did anything change" needs no comparison of old and new. Replacing the 49,110
  published Microsoft prefixes by their 457 merged ones, and back, reports no change.

## The interval container

`benchmarks/alternatives_bench`, `FindAddress`, random addresses, ns per lookup, best and worst of five runs on a busy
32-vCPU EPYC VM:

| Container | 1,000 intervals | 50,000 intervals |
| --- | --- | --- |
| `std::map` | 60-86 | 290-431 |
| `absl::btree_map` | 36-57 | 72-115 |
| **arrays of 128 under a sorted directory, searched without branches** | 26-39 | 44-98 |

The search's 16 dependent loads were 22% of a whole verdict's profile, so 4-ary and 8-ary searches, whose probes can miss
the cache in parallel, were tried. Over four alternating runs at 50,000 intervals they took 54-100 and 54-73 ns against
42-76 for the binary search, and were slower at 1,000. Neither was kept.

A multibit trie would look up faster, but was not built: without path compression, 100,000 scattered addresses need
about three nodes each, an estimated 14 MB on every switch that holds the group, against 1.8 MB measured here.

## Results

`benchmarks/store_bench`, `EditOneAddress`, a whole `Store::Apply` of one add or remove at a random position: 1.5 us at
10,000 members, 2.6 to 2.8 us at 100,000 and 3.8 to 4.4 us at 1,000,000. The growth is cache misses.

One case is not logarithmic: adding or removing a prefix that contains many other members changes as many intervals.
`Store::Prepare` counts the members that an edit would visit and, above 1,000, edits a copy, which the commit swaps in.

## One interval tree

Members and merged intervals were two structures, neither of which could be copied cheaply. They are now one persistent tree of members, in
which each subtree records the last address that it covers. Whether an edit changed the coverage is found by walking the members inside each
edited prefix up to the first gap, and only for a group that a rule names. A prefix that contains many members is no longer a special case.

| `store_bench`, CPU time, one run each on a busy machine | 0.1.0 | Now |
| --- | --- | --- |
| loading 100,000 prefixes | 9.8 ms, 1.83 MB | 3.0 ms, 1.07 MB |
| one edit at 100,000; at 1,000,000 | 2.5; 3.8 us | 5.2; 7.3 us |

Small groups are also entered in a tree from address to group (`address_groups.h`). Indexing every group would have tripled the memory of large
ones, which are few enough to be asked one by one.
