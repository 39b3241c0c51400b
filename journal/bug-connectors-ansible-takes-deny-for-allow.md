# Ansible deletes a deny rule in place of an allow rule (open)

**Found by.** An independent tester (a model): after a task with `state: absent`, a denied flow passed.

**Cause.** Neutron's rules only allow, so the module ignores `action` when it looks a rule up.

**Options, none built.**

- Hide deny rules from lists that do not ask for them, or require `action=deny` to delete one. Either breaks programs that follow the
  released manual, and the first would give them an incomplete policy without an error.
- Do so only for Ansible. Its collection sets no application name, so its requests look like those of any openstacksdk program.

**Test.** `test_revoking_an_allow_rule_keeps_the_matching_deny_rule`, expected to fail.
