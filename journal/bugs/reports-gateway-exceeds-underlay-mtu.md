# Gateways ignored an underlay MTU below 1,500

**Found by** an independent tester (a model).

**How it showed.** With `--underlay-mtu 1450` and an underlay that discards larger datagrams, every packet of over 1,350 bytes from the outside was lost, without a count or an ICMP error.

**Cause.** The external device always had an MTU of 1,400. Only the receiving switch compared sizes, behind the tunnel.

**Fix.** The device's MTU is at most the underlay's less 100, so the namespace's kernel fragments or answers "too big".

**Test.** `test_the_external_device_fits_the_underlay`.
