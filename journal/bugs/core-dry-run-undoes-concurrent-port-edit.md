# A dry run undid a concurrent edit of its port

**Found by** an independent tester (a model).

**Symptom.** A dry run that added an address pair reported 20 cut connections, because another client moved the port to an equivalent group meanwhile.

**Cause.** `put_port` and `put_router` carry the whole resource of the dry run's epoch, and switches apply them to their newest policy.

**Fix.** Switches wait for the dry run's epoch. If one answers at a later epoch, and the catalog shows that a port, router or rule of the deltas has
changed since, the controller executes the dry run again. After four attempts it names those hosts, and leaves their counts out.

**Rejected.** A check in the switch: those of 0.4.0 would not make it. Sending the whole policy of that epoch, which can be tens of megabytes.

**Tests.** `test_dry_run_does_not_undo_a_concurrent_edit`.
