# Journal

Each file records one decision: the problem, every option that was tried with its numbers, and the wrong guesses. Files describe
the code as it was when they were written; [docs/](../docs/) describes it now. [bugs/](bugs/) has one record for each bug.

## Design

- [Design review](design-review.md)
- [Who opened the connection](orientation.md)
- [Connection state that is never stale](connection-state.md)
- [The promises of 0.2.0 and of 0.3.0](promises-compared.md)
- [One cluster version instead of a capability for each feature](cluster-version.md)
- [Pins: record a shared address's receiver](pins.md)
- [Claims of shared addresses](address-claims.md)

## Policy and the API

- [Address sets](address-sets.md)
- [The rule classifier](classifier.md)
- [Applying policy without pausing forwarding](policy-store.md)
- [Waking and invalidating only where a verdict can change](edit-urgency.md)
- [The catalog: rows first, everything else derived](api-catalog.md)
- [History and idempotency keys in bounded space](api-history.md)
- [Large requests beside other projects' edits](large-requests.md)
- [Conformance with Neutron](neutron-conformance.md)
- [The Identity API](openstack-clients.md)
- [Tenant tools: asking the switches](tenant-tools.md)
- [Routers as policy](routers.md)
- [Keystone](keystone.md)
- [A port's status, and Nova's events](port-status.md)
- [Public addresses in the API](floating-ips.md)

## Controllers and etcd

- [One key decides who writes, what is read and when to take over](log-protocol.md)
- [Keeping etcd's size independent of history](checkpoints.md)
- [Replacing a failed controller quickly](controller-failover.md)
- [The edit rate of one sequencer thread, and one tenant's effect on the others](controller-throughput.md)
- [The etcd write on an edit's path](etcd-commit-path.md)
- [How an etcd member knows that its disk is old](etcd-member-recovery.md)
- [Adding and removing controllers and etcd members](control-plane-membership.md)

## Relays

- [An edit's path, and making fan-out fast](relay-fan-out.md)
- [Changing the relay set without a restart](relay-membership.md)
- [Fan-out on a real network](relay-network.md)
- [20,000 hosts, and an overloaded relay](relay-overload.md)
- [What a relay keeps for each switch, and how a switch changes relay](relay-streams.md)
- [Leaves, and failover from a silent relay](relay-tree.md)
- [Hedging: the first of two relays](hedging.md)
- [The slowest host of a wide edit](slowest-host.md)
- [Where an edit's time goes](edit-phases.md)
- [Loading a large tenant beside the updates](tenant-preloading.md)
- [Catching up by scope](catch-up.md)
- [An applied epoch for each tenant](lagging-tenants.md)
- [Keeping a slow machine's leases](slow-machines.md)
- [Port edits in a large tenant](port-edits.md)
- [Waiting for enforcement in fewer round trips](enforcement-waits.md)

## The packet path

- [The connection table and the packet pipeline](connection-table.md)
- [How long a blocked entry lives](blocked-entries.md)
- [When an entry's timeout may shorten](entry-expiry.md)
- [Packet I/O](packet-io.md)
- [A pause between the delivery gate and the system call](pause-before-send.md)
- [Dividing a switch among workers](switch-workers.md)
- [Giving packets to several workers](switch-workers-io.md)
- [Keeping one tenant's flood from its neighbours](tenant-queues.md)
- [TUN ports](tun-ports.md)
- [Wake-ups, and the order of edits and packets](wake-ups.md)
- [Edits before packets: the scheduler and the network's queues](edits-before-packets.md)
- [A switch's cost at a fleet's rates](switch-cost.md)
- [AF_XDP for the tunnel](af-xdp.md)
- [The tunnel against RFC 8926](geneve-conformance.md)
- [The tunnel's authentication tag](tunnel-tag.md)
- [Finding where packets are lost](peer-counters.md)
- [Workers that do not wait for each other](worker-independence.md)
- [Encrypting the tunnel](tunnel-encryption.md)
- [The fast path as stages](staged-fast-path.md)
- [Bounding the delay under overload](overload-control.md)
- [Ethernet ports](ethernet-ports.md)
- [Scaling the encrypted path](datapath-scaling.md)
- [What a packet costs](packet-costs.md)
- [The cost of opens and of revalidation](opens-and-revalidation.md)
- [The kernel flow cache](kernel-flow-cache.md)
- [External connections on the VM's host](translation.md)
- [Gateways](gateways.md)
- [Flow logs](flow-logs.md)

## Replicas and restarts

- [Backups of the connection table](backups.md)
- [Placements in the log](placements.md)
- [When a holder leaves](delisting.md)
- [The switch's policy cache and state directory](policy-cache.md)
- [One shared-memory segment, and the migration to it](shared-segment.md)
- [Where the state file lives](state-file-location.md)
- [Restarting a switch without losing packets](switch-handover.md)
- [Surviving the loss of a zone](zones.md)
- [Restoring many ports](many-ports.md)
- [Congestion control for replication](replication-congestion.md)
- [Recovery from an overload](overload-recovery.md)

## Operations

- [Deployment and process management](deployment.md)
- [Operator commands that reported success too early](operator-answers.md)
- [Monitoring traffic and enforcement](monitoring.md)
- [Usage and limits](usage-and-limits.md)

## Measurements

- [Baseline](baseline.md)
- [How the benchmark judges and measures](benchmark-method.md)
- [Heavy tenants in the benchmark](heavy-loads.md)
- [Accounting for lost packets](loss-accounting.md)
- [The untraced losses and stalls](overload-losses.md)
- [Runs on real machines](fleet.md)
- [Comparing enforcement latency with OVN](ovn-comparison.md)
- [The replicated state and tenant isolation against release 0.1.0](release-comparison.md)
- [What the fixes of 0.3.0 cost](cost-of-fixes.md)
- [The figures of earlier versions](earlier-figures.md)
- [What each change of 0.4.0 costs](cost-of-0.4.0.md)
- [What 0.5.0 costs and gains](cost-of-0.5.0.md)
- [Runs of 0.4.0 on real machines](fleet-0.4.0.md)
- [Runs of 0.5.0 on real machines](fleet-0.5.0.md)

## Testing

- [The deterministic simulator](simulator.md)
- [An independent audit of the guarantees](audit.md)
- [Making the datapath's fuzzers fast](fuzzing.md)
- [Continuous integration](continuous-integration.md)
- [Checks that changed between 0.2.0 and 0.3.0, and since](changed-checks.md)
- [The faults that were known at version 0.2.0](earlier-bugs.md)

## Suspected faults, and what became of them

- [Leads in the API, the sequencer and the API client](leads-api.md)
- [Leads about attaching VMs](leads-attachment.md)
- [Leads on Ethernet guests and devices](leads-guests.md)
- [Leads about backup and restore](leads-backup.md)
- [Suspicions about replicas, holders and the shared segment](leads-connection-state.md)
- [Suspicions about etcd, the store and the log](leads-etcd.md)
- [Suspected faults in forwarding](leads-forwarding.md)
- [Suspicions about queries, deletions and counters](leads-inspection.md)
- [Suspected faults in the sharing of a switch](leads-isolation.md)
- [Suspicions about the relays](leads-relays.md)
- [Suspicions about the path of an edit](leads-edit-path.md)
- [Leads about restarts](leads-restarts.md)
- [Leads in the switch's core](leads-switch-core.md)
- [Leads on gateways and public addresses](leads-gateways.md)
- [Suspected faults in flow logs, accounting and hosts with many ports](leads-limits.md)
- [Leads about the operator's tools](leads-operations.md)
- [Leads that nobody has run](leads-open.md)
