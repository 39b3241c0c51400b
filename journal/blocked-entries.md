# How long a blocked entry lives

## Problem

The starting design gave a blocked entry 180 s. The first five-minute run of the whole fleet ([fleet.md](fleet.md)) revoked
one group for 4 s in every 15, and from about 190 s on some of its connections were dead for good, although no denial had
lasted more than 4 s. Shorter runs and the simulator had not shown it.

Revalidation is lazy, so an entry learns of an edit only from a packet. A connection that sent one packet during a denial
and then went quiet stayed *blocked* in the table after the rule came back, and expired 180 s later. That breaks P2 and the
promise that a connection resumes.

## Options

| Option | Result |
| --- | --- |
| Reclassify a blocked entry before expiring it | Not enough alone. 180 s is 12 periods of that workload, so the check falls inside another denial, and the entry cannot know that it was allowed in between. |
| Restart the timer whenever the tenant's policy has changed | A busy tenant's blocked entries would never expire. |
| The established timeout, 5 days | Right, but every revoked connection would hold its entry that long. |
| **3 hours for established TCP, and reclassify before expiring** | Chosen. It outlasts TCP's default keepalive interval of 2 hours, and an entry that is allowed when its time is up starts afresh. |

These were reasoned, not built and measured. UDP keeps 180 s, which is also its idle timeout.

That still lost a connection that stayed silent for 3 hours after a dropped packet and was denied again at that moment; the
simulator's `long-idle` profile shows it in most seeds. The sweeper, which passes every entry in 8 s anyway, now reclassifies blocked
TCP entries whose verdict is stale, so only an allow shorter than that can go unnoticed. The cost is that a revoked TCP connection counts against its tenant's quota for 3 hours.
