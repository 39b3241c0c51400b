# Leads that nobody has run

Independent testers and developers (models) noted these in 0.5.0, by reading unless stated.

| Area | Lead |
| --- | --- |
| replies | Whole replies may be reordered at the boundary of a table stamp's period if one answer is lost. `keeps_order` should cover that now. |
| pins | `PinRecovery` may stall a TCP connection without a pin while the fixed IP's owner is dead. ICMP errors for a SYN may wait for a dead owner. |
| owners | A guest may ignore the keepalive probe, which has no TCP timestamps. |
| gateways | A tenant's route that covers an upstream router's address may block its "too big" errors. A gateway's highest assignment may hide a lagging tenant. |
| hairpins | The ranges may not overlap if both tenants keep editing the two halves. Opens to a host 0.9 s away were occasionally lost (seen). |
| counters | `usage` had 1 to 3 ingress packets too many in two runs with lapsed leases (seen). |
| losses | Five recorded histories had 39 losses without an excuse, 35 of them on starved cores (seen, untraced). |
| waits | `wait=enforced` named a host as fenced 1 s after its pause had ended, while a controller was deaf and the load was over 200 (seen once). |
| controllers | `node remove` of a controller under load reset 16 requests on the active one (seen once). |
| guests | The narrower `IsDhcpReply` may pass a reply that udhcpc accepts. Fragmented pings to the link-local router got no answer (seen once). |
| relays | `GapFiller` does not ask a source again that has dropped its request. A slow replay may make the controller export snapshots that are discarded. |
| placements | `exempt_ports` has no bound. |
| import | `SnatAddressChooser` ignores quarantined and draining addresses, which makes an omission. |
| upgrade | The raise misses a project that gets a second gateway between two slices. |
| restore | It may not list a port whose SNAT blocks have all been replaced since the backup. |
| etcd | Emptying a waiting member's `state_dir` deletes `revoked.crl`. |
| commands | A Keystone that hangs adds up to 5 s to each request once a renewal is due. |
