# A tenant with 500 ports fenced its host by naming ten shared groups

**Found by** an independent tester (a model).

**Symptom.** At 1 Mbit/s, some of the groups arrived whole with their rules, and a neighbour's connection stopped for 6 s.

**Cause.** One limit of 16,384 ports, addresses and memberships covered all of a switch's [partial groups](relays-shared-group-rule-stalls-neighbours.md), and counted a tenant once for each.

**Fix.** That limit applies to each group. The sum over all groups may be 262,144, which is about 130 groups for that tenant.

**Cost.** A relay may compute 16 times as many overlaps after an edit of such a tenant, while the groups load.

**Not chosen.** Counting each tenant once: the relay's work is the product of ports and groups, and would have had no bound.

**Test.** `TenantWithAThousandPortsGetsTenGroupsInPart`.
