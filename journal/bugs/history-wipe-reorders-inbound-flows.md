# After a wipe, packets from a gateway overtook those that waited

**Found by** an independent tester (a model).

**How it showed.** In 12 wipes, 22 to 70 datagrams to a SNAT port or a floating IP arrived after later ones.

A tester then showed the same after a plain restart, for SNAT replies that wait for the scan of their index (fix1-snat-scan-reorders-after-restart, never released).

**Cause.** A held packet was filed under the hash of its tuple, which is translated only once the port and its entry are known. Later packets had another hash, and did not find it.

**Fix.** `HashFlow` hashes an external packet's public L4 port and its assignment, which no stage changes.

**Cost.** None on the fast path, which hashes only while packets are held.

**Test.** `HoldTransparencyTest`.
