# After a subnet moved to another router, a SNAT flow with fixed ports stayed blocked

**Found by.** An independent tester (a model). It was a regression of [suspended assignments](../assignment-suspension.md).

**Symptom.** Every datagram was dropped as `connection_blocked`, while flows from other ports used the new router.

**Cause.** The former block kept its number, so the entry stayed, and each datagram renewed it. A TCP client that
reconnects from a fixed port had the same fault.

**Fix.** While another assignment carries new connections, revalidation ends a suspended block's entry of any protocol but
TCP, and a SYN replaces a TCP one.

**Rejected.** Ending TCP entries at revalidation too: they cannot move, and should resume if their router returns.

**Cost.** A UDP flow may change its public address when its router is disabled and a second one is up.

**Test.** `TupleOfASuspendedBlockOpensAgainThroughAnotherRouter` in `src/switch/pipeline/external_routes_test.cc`.
