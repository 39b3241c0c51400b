# Concurrent runs of `apply` duplicated groups and mixed their rules

**Found by.** An independent tester (a model).

**Symptom.** Two runs each created the file's new group, and later runs refused the ambiguous name. Likewise, a rule
that was added between the read and the commit stayed; the manual listed that as a limit.

**Cause.** The transaction had no precondition.

**Fix.** A transaction's `if_unchanged` names the groups that were read, the names that were absent, and the newest
epoch among those groups. `apply` plans again after a 412. Each step of a large plan carries it too, with the previous
step's epoch. Only the deletion of a group that exceeds one transaction has none.

**Alternatives.** A conditional update of each declared group needs no new field, but advances revisions and counts
toward a transaction's 5,000 resources. An ID derived from the name could be taken by another project or a renamed
group.

**Cost.** The controller reads each declared group once more. This `apply` gets a 400 from earlier controllers.

**Test.** `test_concurrent_applies_leave_one_of_the_files` in `tests/e2e/test_cli_policy_races.py`, and
`src/control/api/resources/precondition_test.cc`.
