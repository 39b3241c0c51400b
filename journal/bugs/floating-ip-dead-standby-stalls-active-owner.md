# Beside a dead standby, a migration or wipe stalled the active owner's connections from the outside

**Found by** an independent tester (a model), in a review of [the search for a segment's owner](floating-ip-former-owner-unreachable.md). No release had the code.

**How it showed.** A virtual IP had never been claimed, and a standby's switch was down. After the active owner's migration, an outside client's connection passed nothing until the VM itself sent.

**Cause.** The entry had lost its numbers, and without claims nothing shows that the standby has not been active, so the segment waited for its answer.

**Fix.** After 50 ms of that wait, the switch sends its VM a keepalive probe, under the connection's verdict. The VM's answer has its numbers, which the segment then matches or does not.
A VM without the socket answers with a RST that is outside the peer's window.

**Rejected.** Not waiting gives a rebooted owner's restored entry the segments of its successor, and so does a timeout. An epoch in the policy for each port's last activation would be exact too, but changes its format.

**Cost.** The first segment waits about 100 ms. A VM that does not answer gets a probe every 50 ms while a segment waits, and its connection waits until it sends.

**Test.** `FloatingIpTcpTest.WipedOwnerProbesItsVmWhileAStandbyIsSilent`.
