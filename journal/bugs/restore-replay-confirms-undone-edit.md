# After a restore, a retry got a success for an edit that the restore had undone

**Found by** an independent tester (a model). It was a regression of [an earlier fix](restore-forgets-connection-deletion-key.md).

**Symptom.** A retry was replayed, and a GET contradicted it: for the binding of a port that the restore had removed or brought back, and for one PUT
that migrated a port and replaced its security groups.

**Cause.** A key stayed if any change of its write was of a kind that a restore can keep, whether or not this restore kept it.

**Fix.** A key stays only if the request's target is equal before and after the restore: all hosts, the relays, the project's tokens, or the port's binding.
The port's other fields must also be as the write left them, or as they are now if it changed nothing. The changes alone cannot decide, because they omit
a field that had the requested value already. A second restore has no history for the keys that the first kept. It keeps them only if it uses the same backup
and changes no host, relay, binding or token of that backup's ports and projects.

**Rejected.** Storing a 410 under the key of a partly undone write would prevent its second run, but a script that is run again could then never complete.

**Cost.** Two more passes over the resources in a restore. [Some writes lose their keys](restore-retry-undoes-kept-relays-and-bindings.md) although their effect stays.

**Test.** `test_a_restore_keeps_a_key_only_if_it_keeps_the_whole_write`.
