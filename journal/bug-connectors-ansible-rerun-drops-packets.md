# Ansible and Terraform replaced rules that the API spelled differently

**Found by** independent testers (models): each rerun deleted the rule and created it again, and packets were dropped in between.

**Cause.** The API returned `10.0.0.9` as `10.0.0.9/32`, `FD00:0:0::/48` as `fd00::/48`, `icmp` with IPv6 as `ipv6-icmp`, and ports 1 to 65535 as
null. Neutron normalizes rules too, and both clients compare text.

**Fix.** A rule keeps the spelling of the client library that created it, and shows it to that library only. One spelling for all cannot
work: for the full TCP range Ansible requires null and Terraform the numbers, and only Terraform compares prefixes in lower case. Every other
client still gets Neutron's forms, so filters, the CLI and released programs see no change.

**Cost.** One optional field in a stored rule, which 0.2.0 ignores. An older rule is replaced once more. An Ansible task that removes a rule must
spell it as the task that created it did. Subnets and ports keep Neutron's canonical addresses.

**Still open.** Ansible's `security_group` matches a `tcp` or `udp` bound of 1 or 65535 only against null, also when the other bound is set, as in
1024 to 65535. Only a null there would satisfy it, and other programs on the same SDK read one bound as a single port. That wrong answer is worse
(`test_a_rerun_keeps_a_rule_whose_ports_end_at_65535`, expected to fail).

**Test.** `test_a_rerun_keeps_a_rule_without_a_prefix_length`, `test_second_plan_keeps_rules_that_neutron_spells_differently` and
`RuleTest.OnlyTheCreatingClientLibrarySeesItsSpelling`.
