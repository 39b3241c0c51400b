# A second migration can deliver a packet after later ones (open)

**Found by** an independent tester (a model).

**Symptom.** Packets wait at a paused switch while their destination migrates twice, for example away and back. When the switch resumes,
they arrive after those that the host in between delivered.

**Cause.** `RedirectOrder` knows only the deliveries of the port's current binding.

**Fix.** None was attempted. Dropping every packet for an earlier binding would also drop those of a first migration, and of a sender that is
cut off. The new host would need the epoch of the port's previous binding, which the policy lacks, and must still serve such a sender.

Only the host in between knows which flows it delivered. Three ways to use that were considered, and none was built:

| Design | Why not |
| --- | --- |
| Redirect late packets through that host | They are lost if it has failed or runs 0.2.0, which redirects a packet only once. |
| Mark its entries, and read the mark from the replicas | Replicas lag by 100 ms, and a flow may pass without an entry. |
| Hold each late packet and ask that host | It needs a new message, the port's past bindings in the policy, and records that outlast the port for as long as a pause may last. |

Only the last is correct, and it is much machinery for an allowed packet that arrives late.

**Test.** `test_a_packet_is_not_overtaken_during_two_migrations`, expected to fail.
