# Port edits in a large tenant

## Problem

Every port edit woke all of its tenant's hosts, and a relay worked for each host and each delta. With a tenant on all of 2,000 hosts, 100 edits/s made 152,000 updates a second instead of 22,000.
A deletion also made every entry of the tenant stale.

## Options

| Option | Outcome |
| --- | --- |
| leaves subscribe to scopes, and wake their switches | a relay's work follows leaves, but each switch still wakes 100 times a second, at 3 to 5% of a core. Not built. |
| coalesce a burst for longer | a SYN right after the acknowledgement is lost, and its retransmission takes 1 s. Not built. |
| **defer the edit to the next grant, and let a switch that needs it ask** | see below |
| **runs: a leaf keeps a scope's recent deltas** | a leaf's switches renew in ten batches, and each batch carried the same 200 ms of deltas. Now a switch's update names only scopes. |
| **each stream checks its scopes in a dense array** | replaces telling every host of a scope about each edit, which was 10,000 lookups for each |

## What may be deferred

A deletion is enforced by the port's own host, which is one end of all its connections. A new port's own packets carry a stamp that their receivers adopt. That leaves a packet *to* the new port. A switch that
knows no owner of its address holds it for up to 250 ms, as it does an ARP request or a neighbour solicitation, and asks for an update at most every 20 ms.

That fails if the switch knows *another* owner. So a relay indexes the addresses of a tenant that is in a burst, and defers no port whose address has an owner, or had one in the last 400 ms. The allocator
gave out the lowest free address, which under churn is always the one just released, so nothing would have been deferred. Past a pool's first 1,024 addresses it now starts at the port's number.

The first version did not defer on a relay that had only hedges, and those woke every host.

**Cost.** In a tenant of 1,024 ports, a packet to an unused address is counted 250 ms late. A host that is cut off from its relay has no deferred port either way.

## Deletions

An exact set of each port's peers would cost a hash insertion for every open, and a Bloom filter always matches one of an update's 100 deletions. So a deletion still makes the tenant's entries stale,
but an entry whose other port exists is renewed without a verdict: one lookup. With shared addresses the active owner may change, and entries are reclassified as before. So they are after a port's
creation in a tenant with a router.

## Deletions beside 0.3.0

Four hosts had 100,000 connections and 250,000 packets/s, nine tenths of them in one tenant. That tenant created and deleted unbound ports of another network, for 10 s at each rate.
Three alternating runs on five cores of a busy machine, with no loss:

| Requests/s | 0.3.0: revalidations/s | A switch's cores | 0.4.0: revalidations/s | A switch's cores |
| --- | --- | --- | --- | --- |
| 0 | 0 | 0.17, 0.15, 0.12 | 0 | 0.22, 0.21, 0.24 |
| 100 | 149,000, 152,000, 134,000 | 0.21, 0.17, 0.15 | 0 | 0.24, 0.22, 0.25 |
| 1,000 | 264,000, 258,000, 251,000 | 0.21, 0.18, 0.18 | 0 | 0.23, 0.22, 0.24 |

The lookup that renews an entry is not counted as a revalidation. It adds up to 8% of CPU time, against 16 to 47%. The switch costs more than 0.3.0's at rest, [mostly for encryption](cost-of-0.4.0.md).

## Results

Single runs of `bench/region.py --hosts 2000 --threads 2` on 4 cores of a busy machine, with all changes together. Latencies under that load mean nothing.

| Port edits/s | Updates/s, 0.3.0 | After |
| --- | --- | --- |
| none | 23,000 | 22,000 |
| 100 | 152,000 | 27,000 |
| 1,000 | 211,000 | 27,000 |

At 1,000 edits/s the relays used 1.13 cores before and 1.07 after, which is within the noise: every switch still receives every delta, 74 MB/s in all.

At 10,000 hosts on an idle machine, 1,000 edits/s made 135,000 updates/s against 0.3.0's 1,058,000, and 125,000 without them.

## The list of former hosts

At 10,000 hosts a port edit took 370 us of the sequencer's thread, and 1,000 a second raised everyone's acknowledgement p99 to 116 ms. A third of the profile was one row: each deletion on a host that the project had not left
before checked and rewrote the list of all that it had, up to 80 kB, which also went into the log. The list is now spread over 127 rows. The sequencer was not profiled again.
