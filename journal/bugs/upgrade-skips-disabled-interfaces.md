# After an upgrade with 10,000 routers, packets for a disabled interface's subnet still left the cluster

**Found by** an independent tester (a model).

**Symptom.** A project's interface had been disabled under 0.4.0. At cluster version 5 its subnet still counted as the outside.

**Cause.** The raise sends such routers to the switches again, but stopped after it had read 4 MiB of routers. The comment's "the rest are sent with their next change" held only for a change of the compiled form.

**Fix.** `RouterUpgrade` reads the routers in slices of 2 MiB, each with an epoch of its own, and only the last slice raises the version. A failover or an undone epoch starts it again. `upgrade finish` gets 503 until then, and repeats its request.

**Test.** `EveryRouterWithADisabledInterfaceIsSentBeforeTheRaise`.
