# A deletion succeeded although an unbound port's connections survived it

**Found by** the developers, who documented it; an independent reviewer (a model) reproduced it.

**Symptom.** `delete-connections --all` exited with 0. Once the port was bound again, its connection passed.

**Cause.** Only the holders have an unbound port's entries, and only the hosts of bound ports were asked.

**Fix.** The deletion is reported as incomplete, with the port's ID, while an unbound port has holders and is in a network that
the filter can match. The command exits with 3.

Deleting at the holders was rejected. They lack the tenant's policy, which most filters need, and replicas accept changes from one
writer only: that is what keeps a copy from being stale. Discarding all of the port's replicas would end connections that the
filter does not match.

**Cost.** Such a deletion exits with 3 until the port is bound or deleted. The bound ports' ends are deleted all the same.

**Test.** `test_deletion_is_incomplete_while_a_port_is_unbound` in `tests/e2e/test_query_completeness.py`.
