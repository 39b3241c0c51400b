# A restore stalled every connection of a cut-off host

**Found by** an independent reviewer (a model).

**How it showed.** With one end's host cut off, restoring a backup that changed nothing stopped a connection in both
directions.

**Cause.** The tunnel header and the entry keep a binding as a 32-bit distance below an epoch, and a restore adds about
2^44 to the epoch. Every kept binding then looked later than the cut-off host's policy.

**Fix.** In a generation's first 2^31 epochs, no plain distance has its top bit set. That bit now marks a binding of one
of the last 15 generations, whose offset is a floating-point number that is rounded up (`binding_distance.h`). It is
exact for 2 million epochs, and within a millionth after that. [A later fix](relays-rounded-binding-stalls-cut-off-host.md)
covers the bindings that are rounded.

**Cost.** A predictable branch for each binding. A switch of 0.2.0 reads the new form as the upper bound that it got
before.

**Not chosen.** A plain 31-bit offset in the previous generation lasts only 83 days at 300 edits a second, and only one
restore.

**Test.** `BindingDistanceTest`, and `test_restore_keeps_the_connections_of_a_cut_off_host`.
