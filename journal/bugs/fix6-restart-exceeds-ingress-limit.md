# Each `node restart` let 2.5 s of extra traffic through an ingress limit

**Found by** an independent tester (a model). The bug came with b543e9b3, and is in no release.

**How it showed.** A VM flooded a port of its own host that had a limit of 500 packets a second. Over three restarts 7,089 to 8,303 packets arrived, where 0.4.0 passed 3,337.

**Cause.** A new switch counts the 2 s before its start as a pause, and a packet that may have waited since then could use their tokens. Its predecessor had spent them. For a sender on the same host,
every packet of the first second counts as such. The backlog of any other flood, and a kill, had the same excess.

**Fix.** The table's segment records when a process last ran or metered a packet, within a millisecond. A successor grants only the tokens since then, and to a packet that it has inherited those of its own wait.

**Cost.** After a wipe, and once at the upgrade from 0.4.0, that time is unknown. The backlog of the downtime then gets only the burst, as in 0.4.0. A limited port's packet reads one more cache line.

**Rejected.** Asking whether a local sender's queue has been read. A frame that was held in another shard would lose its wait, and other floods would keep the excess.

**Test.** `HoldTransparencyTest.RestartGrantsOneBurstAndOnlyTheTokensOfItsDowntime`.
