# A SNAT flow blocks its 5-tuple on its port's new floating IP (open)

**Found by** a review of the documented limits, and shown by an independent tester (a model). The test is `known-floating-ip-tuple-in-use` in tests/open_bugs.

**How it shows.** A VM sends keepalives from a fixed UDP port through SNAT, and gets a floating IP. That peer's datagrams to the floating IP are dropped as `tuple_in_use`, for as long as the keepalives last.

**Cause.** After the translation, both connections have one 5-tuple, so the VM's datagram does not show to which it belongs.

**Designs considered.** None was built.

| Design | Problem |
| --- | --- |
| The new flow replaces the old one, or the VM's datagrams follow the address that the peer used last | The SNAT flow changes its public address, against P2. One forged datagram would do that. |
| Deliver the datagrams, and keep sending through SNAT | The new connection's replies have the wrong address, against P2 |
| Give the peer another source port, as Linux's NAT does | The only one that keeps both connections. It needs a translation of the remote port in entries, replica records, ICMP quotes, flow records and listings. |
