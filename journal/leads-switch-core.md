# Leads in the switch's core

Suspicions of independent testers and a reviewer (models) about 0.4.0. "Read" marks a verdict that comes only from the code. Leads about gateways, pins and attachments are not here.

| Lead | Verdict |
| --- | --- |
| A second first fragment lowers an IPv6 datagram's header end. | [Fixed before](bugs/core-second-first-fragment-allows-header-overlap.md). |
| A fragment under a reused ID gets a finished datagram's verdict. | [Fixed before](bugs/core-reused-fragment-id-takes-earlier-verdict.md). |
| Peer messages of 0.3.0 have no replay window. | [Fixed before](bugs/known-old-tunnel-format-accepted.md). |
| A restart can continue a session for redirects. | Real, and [fixed](bugs/redirect-session-continues-replay-window.md). |
| Idle sessions keep their pages. | Real, and [fixed](bugs/ended-session-keeps-replay-pages.md). |
| A wipe, or many peers, made the region count 28,762 packets as `replayed`. | Not reproduced. [See below](#the-regions-replayed-packets). |
| A kill between a change of steering and its export strands packets. | Real, and [fixed](bugs/kill-strands-packets-in-free-queue.md). |
| A routed reply to a deferred port exceeds its MTU. | Real, and [fixed](bugs/deferred-port-gets-packets-above-its-mtu.md). |
| Replicas can fill the table of a small zone's only host. | [Fixed before](bugs/limits-lone-label-gets-all-replicas.md), except where three labelled zones leave no other holder, which is a known issue. Read. |
| A handover lists its slow VMs' tenants too early. | [Fixed before](bugs/switch-handover-loses-backlog-entries.md). |
| A handover renews a held packet's timeout. | [Fixed before](bugs/core-restart-renews-held-packet-timeout.md). |
| Restored closed and half-open entries get long timeouts. | Real, and [open](bugs/core-migration-establishes-half-open-connections.md) for unfinished handshakes. A closed entry's 3 hours are in the manual. |
| A retransmission makes an exact RST look stray. | [Fixed before](bugs/core-reset-after-retransmission-keeps-entry.md). |
| Denied datagrams that wait through a kill, or in a shard's backlog, pass as replies. | [Fixed before](bugs/known-stale-datagram-passes-as-reply.md): `test_only_real_replies_pass`. The backlog is read. |
| An ingress limit drops the packets that leave a hold queue together. | [Fixed before](bugs/known-qos-drops-backlog.md): `HoldTransparencyTest`. |
| Heavy loss throttles the pushes for which an open waits. | True, and intended: without that [a saturated link stayed saturated](bugs/known-late-replication.md). Read. |
| A dry run undoes a concurrent edit of its port. | [Fixed before](bugs/core-dry-run-undoes-concurrent-port-edit.md). |
| Listings omit the connections of an unbound initiator. | [Fixed before](bugs/core-listing-omits-unbound-initiator.md). |
| One reboot stalls hosts that have 3,500 ports. | The [open bug](bugs/limits-many-ports-hold-forwarding-thread.md) about many ports. Not run again. |
| Frames that reach a port's new host before its binding does are lost, and missing from the project's drops. | True, and within the manual: a migration may lose a few packets, and `unknown_port` counts for a project only where its port has been. The host does not know the tenant yet. Read. |
| The model has no reboot onto a cut-off host. | True. It is a gap in `tests/model`, and was not closed. Read. |

## The region's replayed packets

A switch counts a datagram as `replayed` in four cases.

| Case | In [that run](fleet-0.5.0.md#run-3-region-at-21fe123d) |
| --- | --- |
| Its number was seen before. | A duplicate, which loses nothing. Every start draws new sessions, so a wiped sender repeats no number, and a wiped receiver has no window. |
| It has the format of 0.3.0, and its tag was seen before. | A wiped switch selects no format until it has the cluster version. Read. |
| It is redirected, and its sender continues an earlier session. | The bug above. It takes a migration, and one pair of starts in 131,072. |
| It arrives over 30 s after a later one of its session. | Possible, and the likeliest: messages and each tenant's packets have separate sockets, and some machines stayed saturated for minutes. |

`TunnelTest.ManyPeersThatRestartLoseNoDatagram` sends from 75,536 starts of 10,000 peers, which share addresses as in that run and exceed the windows that a switch keeps. None is refused.
So neither a wipe nor the number of peers causes it. That the packets were over 30 s late is an inference, since the run recorded no samples.
