# An Ansible revocation reported success and left the rule

**Found by** an independent tester (a model). It was a regression of [another fix](connectors-ansible-rerun-drops-packets.md), and never released.

**Symptom.** After a task had created a rule for `10.0.0.9`, a task with `10.0.0.9/32` and `state: absent` changed nothing. On 0.2.0 it deleted the rule.

**Cause.** openstacksdk got the rule back as written, and the module compares text.

**Fix.** openstacksdk gets Neutron's spelling again. The API cannot serve both spellings: the module fetches the whole group, and never says
which text it looks for. If the rule were listed once for each, `security_group` would delete the copy that no task names. Terraform keeps its
spelling, because it deletes by ID.

**Cost.** The older bug is open again for Ansible. As with 0.2.0 and Neutron, a revocation written as `10.0.0.9` matches nothing.

**Test.** `test_a_rule_is_revoked_in_neutrons_spelling`.
