# Ansible replaces a rule whose address has no prefix length (open)

**Found by.** An independent tester (a model): each rerun deleted the rule and created it again, and packets were dropped in between.

**Cause.** The API returns `10.0.0.9` as `10.0.0.9/32`, and the module compares text.

**Option, not built.** Return `remote_ip_prefix` as written. Neutron's `convert_ip_prefix_to_cidr` adds the length too, so this would break the
promise to behave as Neutron, and released clients that expect a prefix there.

**Test.** `test_a_rerun_keeps_a_rule_without_a_prefix_length`, expected to fail.
