# A restart forgot a VM's only announcement

**Found by** an independent tester (a model).

**Symptom.** A guest took over an address and sent one gratuitous ARP while the controllers were down. Its switch was killed or handed over before the claim, and the address stayed with the former owner.

**Cause.** Pending announcements were in private memory.

**Fix.** They are saved with the table, and the next process probes the VM again.

**Still open.** A switch that is down for longer than its keeper holds the sockets never gets the frame. Probing every standby at each start would repair that, but would also take the address for a standby
that has always had it configured, against a claim by the API. Only the former owner's silence tells the two apart, and that is a timeout. A wipe or a migration before the claim loses the announcement too.

**Test.** `AnAnnouncementSurvivesRestartsUntilItsClaim` and `test_a_virtual_ip_follows_its_new_owner`, whose case `switch_down_for_12_s` is expected to fail.
