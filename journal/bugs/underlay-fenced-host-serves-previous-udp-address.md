# A fenced host kept serving a port's previous `udp_address`

**Found by** an independent tester (a model).

**How it showed.** The operator changed the `udp_address` of a port on a cut-off host. Seven seconds later, the previous
VM still sent and received its established connection's packets.

**Cause.** The address is no input of the verdict, so the other end's newer stamps kept the delivery gate open for a
switch that had the old one.

**Fix.** A bound port gets a new binding when its `udp_address` changes, also to or from a TUN device. Both ends already
fence a former binding: the cut-off host delivers nothing for a later one, and its peers refuse its packets once their
leases have passed its stamp.

**Cost.** The change is now a migration to the same host. The table stays, but new connections wait until the holders
have answered, and a handshake in progress needs a repeated SYN.

**Test.** `test_cut_off_host_does_not_serve_a_previous_udp_address`.
