# A window in time for each control link

## Problem

Leases share one ordered link with policy and answers. Fixed sizes guarded them: an update lagged from 64 KiB, a relay stopped after 1 MiB, and a transfer's window started again at 16 KiB.
Six bugs came from that: bytes under one threshold added up, bytes outside every threshold were not limited, and the one measured window was forgotten after each transfer.

## Options

| Option | Outcome |
| --- | --- |
| lower thresholds | each is wrong for some link, and slows the fast ones. Not built. |
| a second connection for bulk data | shares the bottleneck's queue, and needs an order between the two. Not built. |
| the kernel's send queue as the measure | ends at a proxy or a leaf. Not built. |
| **acknowledged bytes, with a window that the link delivers in its unloaded round trip plus 200 ms** | an empty fragment requests the acknowledgement, which every release answers |

## The window

`LinkWindow` counts every update, preload piece and answer, for each switch and for each leaf's link, in each direction. An acknowledgement gives a rate, and the rate gives the window. It lasts as long as the link.

- **The unloaded round trip** is at most any measured one, and at least that less the bytes in flight at 1 Mbit/s. So no probe and no pause is needed to find it, also after it has risen.
- **It grows only while a quarter of it is used.** Otherwise the grants on an idle link of 1 Mbit/s would open it fully, because each passes the token bucket at once.
- **An unused window decays** to what TCP's slow start delivers in 200 ms. At 600 ms that is about the ten segments that TCP sends without waiting.

Updates may always use 40 kB/s, since a long link's window opens too slowly for ordinary edits.
An update takes the smallest tenants' deltas that fit, with 8 KiB beyond the window so that small edits pass a transfer. The other tenants lag. While one tenant's transfer runs,
others of up to 256 KiB return in updates as acknowledgements make room, since a transfer takes a round trip for each tenant. An update that cannot leave anything out is sent in fragments under the leaf's window.

## Wrong guesses

- **A fixed limit for a pending tenant's uncommitted edits** broke the loading from relays that lack them, which must work for any size on a fast link. The limit is now 600 ms of the measured rate.
- **Counting all of a leaf's traffic** would let its switches' grants fill the window of an overloaded leaf, and starve their snapshots. Only bulk bytes count there.
- **A tenant below the lag size went into an update as soon as it fitted,** although its transfer had begun. Twenty edits of 63 kB then took 1.70 MB, and once fenced two tenants at 60 ms on busy cores.

## Cost

`fan_out_bench` beside 0.4.0, in three alternating runs on four cores of a busy machine, shows no difference beyond its noise. `slow-machine` passed its one run without a lapse.

| Median latency, ms | 0.4.0 | Now |
| --- | --- | --- |
| `fleet` | 3.2, 3.3, 3.5 | 2.9, 6.1, 3.5 |
| `wide` | 3.8, 6.7, 8.2 | 4.2, 7.0, 4.9 |

## What remains

- A tenant cannot lag across a change of its own ports on the host or of its shared groups, so such an update still [fences the host](../docs/known-issues.md#slow-links-and-disks) on a slow link.
- The first update after a move to another relay carries a pending tenant's uncommitted edits whatever their size.
- At round trips near 1 s the window grows by about a fifth in each, so a tenant's own edit of over about 24 KiB can fence that tenant for some seconds.
- Below 1 Mbit/s the excess delay counts as the link's own round trip, so the window settles at 20 kB. Telling the two apart needs a probe, and 50 kbit/s also needs fragments of 2 KiB and a smaller first window on every link. Not tried.
- Hosts that share a link without a leaf have a window each, of at least 8 KiB.
