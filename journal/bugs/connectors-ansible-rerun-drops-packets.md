# Ansible and Terraform replaced rules that the API spelled differently (open for Ansible)

**Found by** independent testers (models): each rerun deleted the rule and created it again, and packets were dropped in between.

**Cause.** The API returned `10.0.0.9` as `10.0.0.9/32`, `FD00:0:0::/48` as `fd00::/48`, `icmp` with IPv6 as `ipv6-icmp`, and ports 1 to 65535 as
null. Neutron normalizes rules too, and both clients compare text.

**Fix.** A rule that gophercloud creates keeps its spelling, and shows it to that library only. Every other client gets Neutron's forms.

**Cost.** One optional field in a stored rule, which 0.2.0 ignores. An older rule is replaced once more. Subnets and ports keep Neutron's
canonical addresses.

**Still open.** The same fix for Ansible was undone, because it [broke revocations](clients-ansible-revocation-does-nothing.md)
(`test_a_rerun_keeps_a_rule_without_a_prefix_length`, expected to fail).

Ansible's `security_group` matches a `tcp` or `udp` bound of 1 or 65535 only against null, also when the other bound is set, as in
1024 to 65535. Only a null there would satisfy it, and other programs on the same SDK read one bound as a single port. That wrong answer is worse
(`test_a_rerun_keeps_a_rule_whose_ports_end_at_65535`, expected to fail).

**Why the API cannot fix either.** This follows from the modules' source, and from their requests with openstacksdk 4.10.

- Nothing identifies Ansible: its `User-Agent` is the SDK's own.
- `security_group` and `security_group_info` read the rules from the same `GET /v2.0/security-groups?name=NAME`. `security_group_rule` reads them from
  `GET /v2.0/security-groups/ID`. No request names the rule that a task looks for.
- `security_group` deletes every rule that no task matches, before it creates any. That `DELETE` is the same as a revocation, so it cannot be ignored or delayed.

So a rerun keeps `10.0.0.9` only if the list shows that text. A playbook that revokes the rules which `security_group_info` returned then needs the same text in the single group, and
one that revokes `10.0.0.9/32` needs that text there. The single group would have to list the rule twice. Then every program on the SDK sees a rule that does not exist, and a
task without `remote_ip_prefix` matches both copies and fails. Each choice thus either replaces the rule, makes a revocation do nothing, or answers wrongly.

For 1024 to 65535, the list needs a copy with a null bound, which every other program on the SDK gets too. Both faults need a change in the collection.

**Test.** `test_second_plan_keeps_rules_that_neutron_spells_differently` and
`RuleTest.OnlyTheCreatingClientLibrarySeesItsSpelling`.
