# A group's `security_group_rules` omits deny rules for every openstacksdk program

**Found by** an independent tester (a model).

**Cause.** Ansible would take a deny rule for an allow rule, so the API lists them apart, and Ansible's requests look like those of any other openstacksdk program.

**Not fixed.** No answer suits both. `security_group_deny_rules` and `GET /v2.0/security-group-rules` have them.

**Test.** `test_a_group_lists_its_deny_rules_for_every_client` is expected to fail.
