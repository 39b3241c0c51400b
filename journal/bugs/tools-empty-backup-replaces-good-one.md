# A periodic `backup` replaced the good file with an empty one

**Found by** an independent tester (a model).

**Symptom.** After the loss of every etcd disk, `backup` saved epoch 0 over the last good file, and `restore` then installed it.

**Cause.** A store without `head` was read as an empty policy, and nothing looked at the file that was replaced.

**Fix.** `backup` refuses epoch 0, and never replaces a backup of the same cluster that has a higher epoch. `restore` refuses a file of epoch 0.

**Cost.** `backup` reads the file that it replaces.

**Test.** `test_backup_of_an_empty_or_older_etcd_spares_the_file`.
