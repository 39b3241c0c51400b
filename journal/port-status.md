# A port's status, and Nova's events

Up to 0.3.0 `status` was a function of the port's row, so a port was `ACTIVE` without a device and on a dead host. Nova does not wait for the event of a port that is already
`ACTIVE`, and waits 300 s for that of any other. So a true status needs the events.

The figures below are estimates for 10,000 hosts of 40 ports. No fleet of that size was run.

## How the controller learns the status

| Option | Cost | Verdict |
| --- | --- | --- |
| A write for each change, as in Neutron | the loss of a third of the hosts is 130,000 rewritten ports, in competition with revocations | no |
| A query for each read | a list waits for the slowest host, and nothing triggers an event | no |
| A digest in the report, and a query when it changes | 10,000 queries after each failover, during which nothing is known | no |
| All active ports in each report | about 5 MB/s at five reports a second | no |
| **The ports that are down, and the newest binding that the switch knows** | about 10 bytes a report, and 1 to 4 for each port that is down | chosen |

Each report is complete, so a lost one, a change of relay and a failover need no protocol. The report names the newest binding rather than the applied epoch, because then it
changes only with the host's own ports. A tenant that is being preloaded has no ports in the switch's store, so the list is built from the placements too.

The table is immutable and sharded. A large read keeps the version with which it began: otherwise a port that was deleted meanwhile would leave the list and appear as `ACTIVE`.

After a takeover a silent host may be dead, or its report may be on the way. `DOWN` and `ACTIVE` would both be guesses, and a wait of 3 s would exceed the 4 s for which a request is
routed. So reads wait for 1 s, and then show `BUILD`. Silence counts only while the controller can commit; otherwise an outage of the relays would unplug every instance.

A switch of 0.3.0 reports no ports. `DOWN` would tell Nova that every running instance is unplugged, so its ports are `ACTIVE` while it reports.

A `udp_address` without a socket was first `DOWN`, even if a NAT rule led to one. Calling it `ACTIVE` would hide every dead hypervisor. The probe that finds a frame's translation
could not simply be reused: connection tracking keeps a 5-tuple's first translation, so polling an idle port would have disabled a later rule for good. The status therefore has probes from other
source ports, at most 50 a second. They miss a rule that matches the source port. Their answer is cached, so `trace` does not use it.

## How no event is lost

Neutron queues events in memory, retries for 1 s, and then drops them (`neutron/notifiers/nova.py`).

| Where a successor learns what was delivered | Verdict |
| --- | --- |
| Nowhere; it sends everything | 400,000 events for each failover |
| The switch keeps an acknowledgement | lost with the switch, and a dead host or a deleted port has none |
| Keys of their own in etcd | a second store for backups, restores and quotas to know |
| **A digest for each host in the catalog, written late** | chosen: one epoch without deltas in 30 s, or for each 1,000 hosts, and only with Keystone |

The notifier compares states, which misses a port that went down and came back, as in a hard reboot during a failover. So the switch counts the ports that have left its list, and a count that the
two lists do not explain repeats the host's events.

The first design wrote every digest late. A host that was silent, was announced as unplugged, and returned unchanged after a failover would then have matched its old digest, and got no
event. So a silent host's digest is cleared before its events are sent.
