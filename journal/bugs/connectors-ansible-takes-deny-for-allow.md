# Ansible deleted a deny rule in place of an allow rule

**Found by** an independent tester (a model): after a task with `state: absent`, a denied flow passed.

**Cause.** Neutron's rules only allow, so both modules ignore `action` when they search a group's `security_group_rules`. For the same
reason `state: present` created nothing beside a deny rule, and `security_group` deleted the deny rules that no task can list.

**Fix.** For the `User-Agent` of openstacksdk 1.0 or later, the collection's minimum, that field has only allow rules. The others are in
`security_group_deny_rules`.

**Rejected.**

- Hiding deny rules from every client gives programs that follow the released manual an incomplete policy.
- Refusing the DELETE fails the task, and with an allow and a deny rule of the same fields the module stops before it sends one.
- Matching every openstacksdk was tried: Debian's `openstack security group show` then lost the deny rules.

**Cost.** The collection sets no application name, so other programs on those SDK versions are affected too. A newer `openstack` command
may show deny rules only in `security group rule list`. A proxy that replaces `User-Agent`, or an active controller of 0.2.0, disables the fix.

**Test.** `test_revoking_an_allow_rule_keeps_the_matching_deny_rule` and `RuleTest.OpenstacksdkGetsAGroupsDenyRulesInASeparateField`.
