# Applying policy without pausing forwarding

## Problem

A switch applies epochs on its forwarding thread, which may not pause for 1 ms. Most deltas take microseconds, but a
tenant's snapshot (10,000 ports, or a 100,000-prefix group) takes 10 to 20 ms to decode and index.

## Options

- **Apply in slices** between batches. Readers would see half an epoch, so every structure would need versions.
- **Immutable policy, swapped whole.** Every small edit would copy a tenant or walk a persistent tree, and lookups would
  pay for the indirection.
- **Prepare, then commit** (chosen). `Prepare` is const, so it can run on a worker while the forwarding thread reads.
  It validates, builds new scopes whole, and edits copies of whatever is large. `Commit` cannot fail and edits small
  things in place. Malformed input is therefore refused before anything changes, with no undo code.

Only the third was built. Rules reach address groups through a slot, and ports reach hosts through a record that is never
freed, so the order of changes within an update does not matter and relays may coalesce epochs freely.

## Measurements

`benchmarks/store_bench`, on a shared 32-vCPU EPYC VM.

| Snapshot | Prepare, commit and free | Commit alone | Heap |
| --- | --- | --- | --- |
| 10 ports, 10 rules, 10 prefixes | 13 us | 0.6 us | 2.2 kB |
| 10,000 ports, first version | 9.3 ms | 1,678 us | 2.9 MB |
| 10,000 ports, port index copied in `Prepare` | 11.3 ms | 7 us | 2.9 MB |
| 2,000 rules | 0.6 ms | 0.5 us | 0.3 MB |
| 100,000 prefixes | 18 ms | 7 us | 1.8 MB |

The wrong guess was that linking a prebuilt tenant would be cheap: 10,000 insertions into the store's port index, each
with a host lookup, are 170 ns apiece of cache misses and page faults. `Prepare` now resolves the hosts and, above 1,000
port changes, builds the next index too.

A rule edit rebuilds its table's filter in the commit: 0.06 ms at 1,000 rules and 0.6 ms at 10,000. One transaction that
edits many such groups can therefore exceed 1 ms.

## Decoding off the forwarding thread

An edit of 30,000 prefixes delayed packets by up to 7 ms, although `Prepare` and the freeing of old policy already ran on worker threads. A profile of
the forwarding thread alone showed `malloc`: the subscriber parsed the message there, with one string per prefix. Parsing whole messages on the
worker would have let later updates and lease grants pass them. So a message above 8 KiB is split only as far as its deltas, which stay
bytes until the worker prepares them. The cluster scope is still parsed at once, because the subscriber reads the relays from it.

The forwarding thread's CPU time in the 0.4 s around such an edit, of which about 0.8 ms is idle timers, went from 2.0-3.4 ms to 1.2-2.1 ms
(eight edits each, alternating, shared machine). What is left is spread over four fragments: TLS, copies and wake-ups.

## Persistent trees

Editing in place left work in the commit that a tenant could multiply. A transaction that changed one rule in each of 20 groups of 9,900,
85 times a second, delayed the neighbours' packets by 9.8 s. A dry run had no way to copy a tenant except loading it again.

So the second option above was built after all. Every part of a scope is a B+ tree with immutable nodes (`persistent_tree.h`). `Prepare` copies
the scope in O(1) and applies the change to the copy as one sorted batch; `Commit` swaps the two. Beside the same transactions, the neighbours'
forwarding p99 is 4.6 ms, against 4.1 ms without them. A dry run on a host with forty large tenants went from 1.6 s to 9-22 ms at the median.

- **Size does not show work.** A few bytes can delete a tenant, or a group that is in an index. The forwarding thread therefore prepares with a
  `WorkBudget`, and passes the update to the worker if that runs out. Abandoning a copy needs no undo.
- **Deltas stay encoded** in relays, switches and the cache, and are decoded straight into the store's form. Relays share one copy of a large
  delta between all switches. The field reader uses only `CodedInputStream`; the earlier one used protobuf's internal `WireFormatLite`.
- **The port index is sharded and edited in the commit,** 0.37 ms for 10,000 ports. Copying it beforehand cost as much as all tenants' ports.
- **The price** is in lookups that were hashes. Finding a port by its address, once for each new connection, went from 9 ns to about 60 ns at 100
  ports and 150 to 230 ns at 10,000 (busy machine). A search without branches gained nothing measurable; the time is dependent loads.

The largest edits take a switch's worker 8 to 9 ms on that machine (`EditInBulk`: 200,000 addresses, or 5,000 rules among 100,000), and later
epochs wait for that and for the transfer. Removing the wait would need an applied epoch for each tenant in the datapath, the cache and the
subscription, with shared groups held back to match. That was not built. On four hosts it is not needed: with large records uploaded in
parts, the neighbours' enforcement p99 was 25 ms beside the address edits and 17 ms beside the rule edits, against 23 ms without either (one run
each). A tenant on hundreds of hosts, whose transfers take longer, was not measured.

## Queries

A scan's slice was 1,024 slots, but each connection needs verdicts, whose cost the tenant chooses. Slices now end after 0.2 ms, and the tenant that
has used the least time runs next. The limit of 64 scans for all tenants together is gone, since eight tenants could exhaust it. Rule hits are
copied on the forwarding thread, and filtered and encoded on another.

## What counts as a change

`last_change` is per tenant, so it is one load per packet. Per-port generations were rejected because a remote-group
rule makes one port's verdicts depend on other ports. Instead, edits that provably alter no verdict are filtered out; the
one that matters is adding a port, the most frequent edit of a growing tenant. A property test checks over random
histories that a verdict or a route never changes unless `last_change` does. The exception it allows, "port missing"
turning into something else, is why the datapath never caches that result.

## Testing invalidation by address

Most ports of the random histories own every address, so a prefix rule reached nearly all of them. A second test gives each port a group of
its own and two small prefixes. Seeds that fail, of 45:

| Fault put into `EditReach` | First test | Second test |
| --- | --- | --- |
| ignores a port's prefix inside the rule's | 0 | 45 |
| ignores a rule's prefix inside the port's | 1 | 41 |
| never narrows by prefix | 0 | 27 |
