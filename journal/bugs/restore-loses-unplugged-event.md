# A restore lost the event of an unbinding that Nova had not confirmed

**Found by** an independent tester (a model).

**Symptom.** A port was unbound while Nova was down. After a restore it was `DOWN`, but Nova's last event stayed `network-vif-plugged`.

**Cause.** Unbindings share their row type with deletions, and a restore dropped every such row whose port exists.

**Fix.** It drops only deletions. The notifier already skips an unbinding whose port is bound or gone.

**Test.** `KeepsWhatNovaIsOwedAndWhatRemovedHostsHadCounted`.
