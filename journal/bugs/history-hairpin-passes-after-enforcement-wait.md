# Packets between two public addresses pass after the wait for their denial (open between two projects)

**Found by** an independent tester (a model). Release 0.4.0 has it.

**Promise.** Once `--wait` has returned, no packet of a denied connection passes. The 2 s deadline holds.

**How it shows.** A server's packets wait at its client's paused switch. The server's project denies the connection, the wait returns, and the switch delivers 50 of 50 when it resumes.
Within one project it needed no pause: 40 packets passed 0.25 s after the wait, behind a slow link.

**Cause.** The receiver accepts the sender's half for as long as the packet's epoch has a lease. The wait covers the packets on their way to a gateway, but not those that have left it.

**Fix, within one project.** The wait includes the receiver's host, which has the sender's policy too. If an edit of the sender's port is newer than the packet, `HairpinGate::IsSourceDenied` judges that half at the applied epoch, also for a frame that waits for a slow VM.
That costs other hairpin packets two comparisons, and was not timed.

**What remains.** A receiver in another project never gets the edit, and the wait does not include its host. Nor can it tell a deleted sender of its own project from another project's port.

**Not built.**
- A gateway could name the tenants whose hairpins it has sent at older epochs, and the wait could outlast those leases. Every `--wait` of such a project would then take 2 s, and any other project could cause that by connecting to it.
- A gateway could withdraw the older epochs from each receiver's host, and report the edit as applied for that tenant once all have answered or their leases have ended. That keeps waits short, and needs two new messages and the sender's tenant in the header.

**Tests.** `HairpinTest.PacketThatHasLeftItsGatewayIsDroppedOnceItsReceiverHasItsSendersDenial`, and for what remains `history-hairpin-passes-after-enforcement-wait` in tests/open_bugs.
