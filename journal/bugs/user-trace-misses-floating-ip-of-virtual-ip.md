# No form of `trace` followed a floating IP to a virtual IP

**Found by** an independent tester (a model).

**Symptom.** A connection from the outside worked, but `trace` refused the floating IP, the virtual IP and their port, and said `no_assignment` for
the active owner.

**Cause.** A trace from the outside took only a port, looked only at its fixed IPs, and asked that port's own host.

**Fix.** The destination may be a public address, the private address of a floating IP, the port that reserves it, or its active owner. The query goes
to the active owner's host. A packet without an assignment is no longer said to get a flow record.

**Tests.** `test_floating_ip_follows_a_virtual_ip`.
