# A backup taken while etcd recovered omitted acknowledged edits

**Found by** an independent tester (a model).

**Symptom.** After two members lost their disks, `backup` saved the state of the lagging third, while the controller was still copying records back from the relays.

**Cause.** `backup` trusted etcd's head.

**Fix.** It asks the relays for their own and their switches' epochs, and waits for etcd to reach the highest while etcd advances. It fails after 10 s without progress, or if
the head records lost history. A forced recovery is the operator's acceptance of the loss, and so is `--accept-loss`, without which an operator who has no backup could not recover.

Requiring a quorum of the relays was rejected: a backup needs only etcd, and must work in a stopped cluster.

**Cost.** A silent relay delays a backup by 3 s. If etcd has lost records and no node that has them can be reached, nothing shows that.

**Test.** `test_backup_of_an_empty_or_older_etcd_spares_the_file`.
