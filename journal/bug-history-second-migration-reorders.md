# A second migration can deliver a packet after later ones (open)

**Found by** an independent tester (a model).

**Symptom.** Packets wait at a paused switch while their destination migrates twice, for example away and back. When the switch resumes,
they arrive after those that the host in between delivered.

**Cause.** `RedirectOrder` knows only the deliveries of the port's current binding.

**Fix.** None was attempted. Dropping every packet for an earlier binding would also drop those of a first migration, and of a sender that is
cut off. The new host would need the epoch of the port's previous binding, which the policy lacks, and must still serve such a sender.

**Test.** `test_a_packet_is_not_overtaken_during_two_migrations`, expected to fail.
