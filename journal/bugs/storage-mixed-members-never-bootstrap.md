# One etcd member of 0.2.0 kept two current members from forming a cluster

**Found by** an independent tester (a model).

**Symptom.** After the loss of every disk, no cluster formed if one member ran 0.2.0.

**Cause.** That version starts etcd at once, and the others took every running member for one with data.

**Fix.** A running member is empty if, for 2 s, its `/members` lists no client URL, which every member publishes through Raft before it serves. A majority of candidates then form
the cluster without it. Restarted with the current version, it then waited for ever on the disk of its own cluster. So a member whose disk has never served now rejoins
as a learner if the others have a quorum.

**Failed attempt.** Asking it for its revision: etcd does not answer on its client port before it has had a quorum.

**Cost.** Such a bootstrap takes about 5 s.

**Test.** `test_a_majority_forms_a_cluster_beside_an_empty_member_of_the_previous_version`.
