# A port that left a dead host stops accepting TCP connections after 65,536 have ended (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `core-deferred-port-stops-after-65536-closes` in tests/open_bugs.

**Class** B (outage of a server). **Needs** a dead host and two of its holders (or a wipe beside two dead holders). The script takes 75 s.

**Promise** ZN4 and the failure table: "A port leaves a dead host, and more of its holders are dead: TCP works after 2 s". No document names a limit.

**Trigger** Kill host-0 and two of its holders, and migrate its port. Open and close 70,000 TCP connections to it (9 s), and wait until the closed entries expire (30 s). Open five more.

**Expected** 5 of 5 SYNs arrive, as with `--control` (one dead holder).

**Got** 0 of 5, dropped as `restore_timeout`, with 6 live connections. By the code it lasts until the holders return or are delisted (10 minutes). At 1,000 connections a second that begins about 100 s after the evacuation.

**Cause** src/switch/replica/replicated_port.cc:36. Every ended connection leaves a tombstone until the deferred holders acknowledge it. At `kMaxDeferredTombstoneCount` (65,536) a handshake waits for the dead holders again.

**Fix to try** Do not bound availability by tombstones. Keep the keys that handshakes replaced in a compact set (a Bloom filter's false positive only gives up one deferred TCP entry, which the peer still has), or bound them by the tenant's quota.

**Twin** (not run) The same tombstones count in `Tracker::CheckCapacity` (tracker.cc:267), so a project with a small `connections_per_host` is refused after 2.25 times its quota.
