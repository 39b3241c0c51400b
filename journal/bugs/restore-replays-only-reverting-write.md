# After a restore, a script's edit ran again but its reversal did not

**Found by** an independent tester (a model). It was a regression of [keeping keys by the request's target](restore-replay-confirms-undone-edit.md).

**Symptom.** A script with fixed idempotency keys moved a port to an open group and back. Repeated after a restore, it left the port open.

**Cause.** The restore kept the key of any update whose result equalled the restored port. That was true of the second write only.

**Fix.** The port must also have been equal before the write, apart from its binding.

Another tester (a model) showed the same with a reversal that changed nothing, because another client had made it first. Such a write now loses its key after any undone edit of its port.

**Cost.** A request for the binding that such a port already had runs again too.

**Test.** `test_a_restore_drops_the_keys_of_an_edit_and_of_its_reversal`, which failed without the fix.
