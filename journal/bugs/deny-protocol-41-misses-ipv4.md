# A deny rule for protocol 41 covered only IPv6

**Found by.** An independent tester (a model).

**Symptom.** After `rule add --action deny --protocol 41`, a 6in4 packet passed.

**Cause.** Like Neutron, the API counted protocol 41 as IPv6-only, so the CLI made one rule.

**Fix.** An IPv4 deny rule may name it, and the CLI makes both. Allow rules stay as in Neutron, so no existing file
allows more.

**Test.** `test_a_deny_rule_for_protocol_41_covers_ipv4` in `tests/e2e/test_cli_input.py`.
