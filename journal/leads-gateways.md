# Leads on gateways and public addresses

Testers (models) left these leads in the switch's code. "Read" marks a verdict that comes only from reading it.

| Lead | Verdict |
| --- | --- |
| Orphan fragments to SNAT addresses share one queue | [fixed](bugs/edge-orphan-fragments-fill-shared-queue.md) |
| A flow's fragments and whole datagrams get different hashes | [fixed](bugs/edge-fragments-take-another-queue.md) |
| A gateway regains its preference while projects load | [fixed](bugs/edge-returning-gateway-lacks-tenants.md) |
| A gateway has no `SenderOrder` | [fixed](bugs/edge-previous-host-reorders.md) |
| Completed handshakes count toward the 16,384, and evict newer ones | [fixed](bugs/outside-handshakes-evicted-wrongly.md) |
| Handshakes from before a restart are never evicted | [fixed](bugs/outside-handshakes-evicted-wrongly.md) |
| An ICMP error from a private address passes | [fixed](bugs/outside-icmp-error-has-private-source.md) |
| The ACK of an earlier SYN cookie is dropped | [fixed](bugs/outside-ack-of-earlier-cookie-dropped.md) |
| SNAT carries only two kinds of ICMP query | [fixed](bugs/snat-refuses-icmp-queries.md) |
| The last public subnet leaves its blackhole route (two leads) | [fixed](bugs/gateway-keeps-last-blackhole.md) |
| An `unreachable` default route counts as an uplink | [fixed](bugs/gateway-unreachable-route-counts-as-uplink.md). The manual says that only IPv4's counts. |
| A wipe or migration forgets a half-closed connection's FIN | [already fixed](bugs/user-migration-forgets-fin-and-holds-snat-port.md) for migrations. Wipes are a known issue. |
| `connections` filters miss public addresses | [already fixed](bugs/api-connection-filters-miss-public-address.md) |
| The SNAT index is pruned and scanned synchronously | [already fixed](bugs/limits-snat-index-scan-freezes-switch.md) |
| `ping_time_` is not handed over | already fixed: `ASuccessorKeepsItsRoutesAndForwardsTheRestOfADatagram` |
| A restarted switch has no lease for a hairpin's older epoch | already fixed: `HairpinTest.RestartedReceiverAdmitsAPacketWithAnOlderEpoch` passes unchanged |
| A SYN-ACK whose SYN entry was wiped reaches a new sole owner | real and open, if that owner has an earlier connection on the 5-tuple. `guarantees.md` has this limit. `KnownIssueSynAckOfAWipedSynEntryReachesNoOtherOwner` |
| Each first fragment replays all held orphans | refuted (read): a queue's passes are 2 µs apart for each packet in it, however often they are requested |
| A port's other entries count toward the limit on opens from the outside | as designed (read): the limit is on the port's share of the quota |
| Nothing enforces the path's MTU outbound | real, and loses nothing (read): the external namespace's kernel fragments or answers "too big" at its uplink's MTU. Not changed. |
| A VM sustains only 45 UDP flows a second to one destination | as designed (read). The manual now has that figure. |
| A burst outruns the doubling of SNAT ports | as designed (read): a doubling is an edit, and the manual says that an open without a free port is dropped |
| Every host pings every gateway each 100 ms | true (read). Its cost at 10,000 hosts was not measured. |
| `tunnel_loss` counted 44 with an underlay MTU of 9,000 | not run |
