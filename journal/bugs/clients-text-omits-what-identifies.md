# The commands' text omitted what identifies a rule, an address or a cause

**Found by** an independent tester (a model), as a lead.

**Symptom.** `connections` and `flows` printed 8 characters of a rule's ID, which `--rule` refuses. `flows` omitted the public address. `history` showed an interface or a floating IP only by its ID. `trace` said `port_missing` of an unbound port, and `no_router` for a missing floating IP.

**Cause.** The text was shortened, and those two reasons each have several causes.

**Fix.** Rules have their whole IDs, flows their public end, and unnamed resources their addresses. `trace` says what the two reasons cover; its JSON is unchanged.

**Test.** `test_connections_prints_a_rule_id_that_other_commands_accept`, `test_history_names_an_interface_by_its_address`, `test_trace_explains_a_missing_port_or_router` and `AFlowShowsItsPublicAddress`, which was not run without the fix.
