# A deletion missed an unbound port whose host was just deleted

**Found by** an independent tester (a model).

**Symptom.** Within 1.8 s of the unbinding, `delete-connections` exited with 0, but the connection flowed again once the port was bound.

**Cause.** The warning about unbound ports looked up only the first holder. That was the deleted host, which stays listed until its lease ends.

**Fix.** It names the first holder that is still registered.

**Cost.** None.

**Test.** `test_deletion_names_an_unbound_port_whose_former_host_was_deleted`, which failed without the fix.
