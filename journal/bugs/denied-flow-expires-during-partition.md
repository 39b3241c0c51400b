# Both entries of a denied UDP flow expired during a partition

**Found by** the developer (a model) of [an earlier fix](forwarding-denied-udp-flow-passes-after-partition.md), which left it open.

**Symptom.** While their switches could not reach each other, the client of a denied flow sent for 85 s, and then the server for 205 s.
Afterwards the flow passed, as one that the server had opened.

**Cause.** Neither switch could tell the other VM's turn from an idle flow, so each entry expired in it.

**Fix.** A switch probes each peer with which it has a blocked datagram flow. While that peer has not answered for 5 s, those entries'
timeouts start again. An opener may have fallen silent before the edit, so the sweeper revalidates a stale datagram entry shortly before it expires.

**Cost.** A count request every 2 s to each such peer, or two a second while it is silent; 0.2.0 answers them. A verdict for each stale
datagram entry near its expiry, within the tenant's share. Blocked entries for a dead host stay, and count against the quota, until it
returns or its port is migrated, unbound or deleted.

**Test.** `PartitionRetentionTest`. Its `DeniedFlowStaysBlockedWhileItsVmsSendInTurn` has the steps of
`test_denied_flow_stays_blocked_while_partitioned_vms_send_in_turn`, which passed with the fix and was removed because it took 5 minutes.
