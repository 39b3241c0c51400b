# A short pause of a switch starved one slow TUN VM

**Found by** an independent tester (a model). It was a regression of [the longer wait for slow VMs](slow-vm-backlog-dropped-by-edit.md).

**Symptom.** Ten slow VMs of a tenant had backlogs. After a pause of 1.2 s, one of them received nothing for 11 s.

**Cause.** The writer's fair queueing charged elapsed time, the pause included, to the device whose write was in progress.
Every other device then got as much service first.

**Fix.** It charges the thread's CPU time. All ten received again within 1.2 s.

**Cost.** Two system calls for each message, on a slow tenant's own thread.

**Test.** `SlowTunWritersTest.PauseDuringAWriteIsNotChargedToItsDevice`.
