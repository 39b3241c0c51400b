# Datagrams between two public addresses passed although every epoch denied them

**Found by** an independent tester (a model). The guarantees listed it as a limit.

**How it showed.** Transactions swapped the sender's only egress rule for the receiver's only ingress rule, and back. Up to 24 datagrams arrived without a fault, and 800 around each pause of the receiver's switch.

**Cause.** The receiver used the sender's epoch only for the lease, and judged its own half at its own epoch.

**Fix.** `HairpinGate` delivers only under a lease for one epoch that is known to allow both halves. Usually the gateway shows it: it has raised the sender's epoch to its own,
and stamps the receiver's half at that epoch too. Otherwise the receiver's port is unchanged since the sender's epoch, or the packet waits while a gateway judges both halves again.
For that query the header now has the sender's port and orientation, so a later owner of the address is never judged in its place. The port needs cluster version 5.

**Cost.** A gateway classifies each hairpin packet in up to two orientations. A packet whose sender is ahead of both the gateway and the receiver waits for a round trip.
Through a gateway of 0.4.0, or to a switch of 0.4.0, the bug remains until that node is upgraded.

**Rejected.**
- Holding every packet whose sender's epoch is newer than the receiver's: each edit of any tenant would delay established connections, and stall them on a cut-off host.
- Letting the gateway drop what either half denies: it does not know the receiver's orientation, and the receiver counts and logs its own denials.
- Relying on `last_change` alone: an edit and its undo may arrive in one update. The fallback therefore uses [the tenant's last update](fix2-cut-off-gateway-drops-hairpins.md).

**Test.** `HairpinTest.*DoNotCombine` and `AllowedFlowLosesNothingWhicheverNodeLags`. The simulator's oracle now requires one epoch for both halves.
