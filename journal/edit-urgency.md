# Waking and invalidating only where a verdict can change

## Problem

Every edit woke all of its tenant's hosts and made all of its entries stale, even a rule for addresses that no port has.

## Design

A scope keeps a Bloom filter of its ports' security groups and address blocks. A rule or an address group member that fails it
matches nothing. Otherwise an edit has a **reach**: the members of the rule's group, and the ports that its remote matches. A relay wakes
their hosts, and a switch raises `last_change` for them. The other hosts get the edit with their next grant, which costs no message.
A wait for enforcement and a query send it at once, and the wait still counts every host of the tenant.

| Option | Outcome |
| --- | --- |
| wake only the hosts of the rule's own group | enough for a deny, but not for an allow, since both ends compute the whole verdict. A deny would also lose the faster of its two ends. Not built. |
| an ordered index of the ports' addresses | exact, but a second index as large as the first. The filter is 128 bytes. Not built. |
| a reach for port edits | any host may send to a port, and an entry would have to check its remote port's epoch on the fast path. Not built. |

So edits of ports and shared groups, rules with any remote or an address group, and members that a port may own still reach every host.

## Results

128 hosts on one busy machine without leaves, 280 edits/s (`baseline.json` for 10 s, with a twentieth of its packets); three alternating runs:

| | Before | After |
| --- | --- | --- |
| relays' cores | 0.49, 0.61, 0.62 | 0.37, 0.50, 0.37 |
| switches' cores | 4.5, 5.1, 5.3 | 3.9, 5.3, 4.1 |
| revalidations | 524,000 in each | 392,000 in each |
| edits on 100+ hosts, p50 ms | 19.4, 17.2, 13.9 | 18.3, 20.0, 16.1 |

The timed edits change verdicts on every host, and did not get faster. The workload's address edits and new rules mostly name
addresses that no port has, which favours this change, and they no longer exercise revalidation.

## The cost of a reach in a large tenant

To find a bounded reach's hosts, a relay tested every port of the tenant, once for its subscriptions and once for its hedges. For 64,000 ports that took 5 ms each time, ahead of all other edits.
No benchmark showed it, because their urgent rules had no remote. `bench/region.py large-tenant-rules` creates 20 rules a second that name the tenant's own group.
A reach that includes half of the ports so far, from the 256th on, now wakes all hosts. Single runs with 2,000 hosts and three relays, on five cores of a busy machine:

| | Relays' cores | The tenant's rule on all hosts, p50 / p99 ms | Others' on 100 to 850 hosts |
| --- | --- | --- | --- |
| rules without a remote | 0.73 | 16 / 40 | 7.9 / 32 |
| rules with the group, before | 1.25 | 30 / 90 | 12.6 / 63 |
| after (a1ac6648) | 0.76 | 16 / 35 | 9.0 / 34 |

A narrow reach still tests every port, which costs less than waking 2,000 hosts. An index of each group's hosts would remove that, and was not built.
