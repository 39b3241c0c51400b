# `apply` refused a file that fitted its quotas

**Found by** an independent tester (a model), as a lead.

**Symptom.** At an exact quota, moving a rule or an address from group `b` to group `a` got 409, but the reverse succeeded. A renaming with `--prune` needed room for both groups.

**Cause.** The API checks quotas at each operation of a transaction, and the plan went group by group, with `--prune` last.

**Fix.** The plan has all removals first, so no usage exceeds both its old and its new value. It is still one epoch. The steps of a plan that exceeds
one transaction keep [their order](clients-apply-in-steps-stops-at-quota.md), which safety decides.

**Cost.** None.

**Test.** `test_a_file_that_fits_exact_quotas_is_applied`.
