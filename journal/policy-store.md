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

## What counts as a change

`last_change` is per tenant, so it is one load per packet. Per-port generations were rejected because a remote-group
rule makes one port's verdicts depend on other ports. Instead, edits that provably alter no verdict are filtered out; the
one that matters is adding a port, the most frequent edit of a growing tenant. A property test checks over random
histories that a verdict or a route never changes unless `last_change` does. The exception it allows, "port missing"
turning into something else, is why the datapath never caches that result.
