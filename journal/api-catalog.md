# The catalog: rows first, everything else derived

## Problem

The API's state has five users: the request that changes it, a standby that replays the log, a checkpoint, the undo after
a failed compare-and-swap, and the relays that need deltas. History and rollback make seven. With a code path for each
user and each of eight resource types, they would drift apart. The budget is 10,000 edits/s on one thread, with 80,000
ports and groups of 100,000 prefixes.

## Design

One ordered map of rows, and one function, `RowStore::Set`, that changes a row and updates the indexes from its old and
new value. A handler only validates and sets rows. The edit's undo log, reduced to its net effect, gives the log record;
comparing each changed resource before and after gives the deltas and the history entry. So a failed request, a dry run and
a lost compare-and-swap are the same undo, and a transaction that creates and deletes a rule sends nothing to any switch.

Typed objects with pointers between them would save parsing a row on each access. That was not built: in a profile
of rule edits protobuf parsing is under 10%, while B-tree lookups (cache misses) are about 40% and `malloc` about 20%.

The test harness (`testing/checked_catalog.h`) checks after every request that a standby has the same rows, that the deltas
so far and fresh snapshots give the same `policy::Store`, and that an error changed nothing. All unit tests and the fuzz
target run through it.

One case needed care. Rows replay in key order, so within an epoch a port can take an address before its previous owner
releases it. A plain set of used addresses would lose that address on the standby, and hand it out twice after a failover.
`AddressAllocations` therefore records owners.

## Measurements

`benchmarks/catalog_bench`: 6,000 projects, 80,000 ports, 156,000 rules, with history and an idempotency key on each write.
CPU time of three runs, the variants side by side on a 32-vCPU EPYC VM at a load average near 100. Runs of one binary
differ by up to 2x, so only large differences count.

### Address-group members

| Stored as | 100,000 added or removed | Its log record | One address | Its log record | Rows in the fleet |
| --- | --- | --- | --- | --- | --- |
| a row for each member (commit cdca4ac) | 463, 260, 308 ms | 3.3 MB | 26, 26, 34 us | 730 B | 458,000 |
| pages of up to 64 members (kept) | 123, 98, 161 ms | 2.3 MB | 27, 39, 26 us | 940 B | 359,000 |

A row for each member looked right, since cost follows the change. But each member then paid for three lookups, an undo
entry, a sort and a protobuf message, and rewriting a large group stalled every tenant's edits for a third of a second.
Both figures include the benchmark's own formatting of the request, about a fifth of the second one; without it, pages take
91, 138 and 105 ms. What remains is spread evenly over parsing, sorting and encoding. Pages are not merged when they shrink:
at worst that is the first design again.

### The whole group in the response

Neutron answers `add_addresses` with every member: 1.9 MB here. The JSON text of each page is cached and spliced into the
body without passing through a JSON tree. The response then takes 0.2 to 1.1 ms, against 32 to 48 us with `fields=id`. The
first design cached 4 KiB chunks with bounds of their own, and took 0.2 to 0.4 ms; caching by page needs a fifth of the code.

### Allocation

| | Rule edit | Port edit | Page of 5,000 ports |
| --- | --- | --- | --- |
| JSON tree on the heap | 52, 59, 42 us | 39, 52, 33 us | 87, 63, 77 ms |
| JSON tree in a stack arena (kept) | 76, 72, 47 us | 52, 48, 32 us | 46, 60, 49 ms |
| the same with huge pages (`glibc.malloc.hugetlb=1`) | 42, 59, 38 us | 30, 40, 29 us | 32, 50, 49 ms |
| the same with tcmalloc preloaded | 39, 39, 35 us | 24, 20, 22 us | 51, 30, 28 ms |

The arena helps lists, where `malloc` was half of the profile, and shows no gain on edits. tcmalloc gains a third or more
on edits; the allocator is the program's choice, not this library's.

## Limits that the request's size does not give

Limits on the body and on the number of operations were not enough. A transaction of 5,000 operations that each toggle a
network's `admin_state_up` is about 600 KB and rewrites every port 5,000 times. The store now counts the bytes that a request
parses and writes; an edit is refused past 32 MiB, and the rate limiter charges by the same count. The first version counted
expired history rows too, which would have let one tenant's large old entries fail everyone's next write. Bookkeeping
is now outside the limit.

A request still runs to completion. The largest ones (200,000 addresses, 5,000 ports, a filter that no index serves over
80,000 ports) hold other tenants' edits for 0.1 to 0.3 s. The rate limit bounds how often a tenant can do that, not how long.
[large-requests.md](large-requests.md) describes what replaced this.

## Taken from Neutron

Read: `api-ref/source/v2/intro.inc` of neutron-lib, and from Debian's Neutron 21 `extensions/securitygroup.py`,
`db/securitygroups_db.py`, `db/address_group_db.py`, `extensions/tagging.py` and the exception classes.

- Taken: status codes and error types; the checks on port ranges and ICMP; the range 1 to 65535 stored as no range; `icmp`
  meaning ICMPv6 in an IPv6 rule; duplicates compared by protocol number, with `0.0.0.0/0` equal to no prefix; 400 for
  adding a member twice but 404 for removing a missing one; the rules for pagination links.
- Rejected: finding duplicates by reading all of a group's rules, and changing an address group by reading all of its
  members. Both cost the size of the group; here they are one index lookup and one page.
- Rejected: the protocol name `ip`, which Neutron maps to 0, and rules on IPv6 extension headers. As deny rules they would
  be accepted and never match.
