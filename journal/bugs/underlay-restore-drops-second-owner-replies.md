# During a restore, the first owner's rules dropped packets for the second

**Found by** an independent tester (a model).

**How it showed.** After a wipe, 20 of 20 segments for the second owner of a shared address got `no_connection` instead
of waiting.

**Cause.** Without an entry, the switch judged a packet against the preferred owner, and a denial did not wait for the
restore.

**Fix.** If the address has several owners, a denied packet waits until the holders have answered for its key. So does
one whose only entry so far is that of a previous owner. Migrations use the same code.

**Cost.** An address lookup for denied packets during a restore.

**Not chosen.** Holding every denied packet: a denied flood would fill the restore's lookups.

**Test.** `SharedAddressTest.PacketWaitsForItsEntryAlthoughThePreferredOwnerDeniesIt`.
