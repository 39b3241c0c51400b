# Removed hosts returned as holders after a disaster recovery

**Found by** an independent tester (a model), as a lead.

**Symptom.** Two hosts were removed after a backup. etcd lost its disks and the relays restarted. After `restore` and a successful `up`, both were holders again.
One host had a single real replica, and reported none missing. With the relays running, the hosts did not return.

**Cause.** The backup's hosts apply in that case, and `up` unregistered a removed one only if [its address was reused](operator-restored-host-blocks-registration.md).
A switch keeps a silent holder for 5 minutes if nothing waits for it.

**Fix.** `up` also unregisters each silent, removed host without ports, which delists it. For one with ports it already failed, and named the commands that remove it.

**Cost.** That includes a silent host without ports that was registered by hand under the ID of a removed one.

**Test.** `test_a_removed_host_is_no_holder_after_a_recovery`.
