# Ansible and Terraform replaced rules that the API spelled differently (open for Ansible)

**Found by** independent testers (models): each rerun deleted the rule and created it again, and packets were dropped in between.

**Cause.** The API returned `10.0.0.9` as `10.0.0.9/32`, `FD00:0:0::/48` as `fd00::/48`, `icmp` with IPv6 as `ipv6-icmp`, and ports 1 to 65535 as
null. Neutron normalizes rules too, and both clients compare text.

**Fix.** A rule that gophercloud creates keeps its spelling, and shows it to that library only. Every other client gets Neutron's forms.

**Cost.** One optional field in a stored rule, which 0.2.0 ignores. An older rule is replaced once more. Subnets and ports keep Neutron's
canonical addresses.

**Still open.** The same fix for Ansible was undone, because it [broke revocations](bug-clients-ansible-revocation-does-nothing.md)
(`test_a_rerun_keeps_a_rule_without_a_prefix_length`, expected to fail).

Ansible's `security_group` matches a `tcp` or `udp` bound of 1 or 65535 only against null, also when the other bound is set, as in
1024 to 65535. Only a null there would satisfy it, and other programs on the same SDK read one bound as a single port. That wrong answer is worse
(`test_a_rerun_keeps_a_rule_whose_ports_end_at_65535`, expected to fail).

**Test.** `test_second_plan_keeps_rules_that_neutron_spells_differently` and
`RuleTest.OnlyTheCreatingClientLibrarySeesItsSpelling`.
