# A wait for enforcement omitted a host that was just deleted

**Found by** an independent tester (a model).

**Symptom.** A host was cut off, an edit denied a connection there, and the operator unbound the host's ports and deleted it. `wait` answered at once, while the connection passed for up to 1.8 s more.

**Cause.** The wait lists the affected hosts by ID, and skipped those that no longer have one.

**Fix.** They are pending until the epoch's 2 s have passed.

**Cost.** Such a wait takes the whole 2 s, even if the deleted host's switch had applied the epoch.

**A regression,** which another tester (a model) found. A deleted host stays subscribed as a port's previous host, so every later wait of that tenant took 2 s.
Now only a host whose deletion is under 2 s old counts. The test covers this too.

**Not changed.** The tester's script also repeats a write without a key, and waits for the second epoch. That epoch changes nothing, and the wait is documented to cover the hosts that it affects.

**Test.** `test_a_wait_includes_a_cut_off_host_that_was_just_deleted`, which failed without the fix.
