# After a restore, `connections` and `flows` named the wrong admitting rule

**Found by** an independent tester (a model).

**Symptom.** Connections through rules that were created after a restore showed an older rule, or `deleted`. `flows --rule` missed them, and a resumed
connection counted its rule's hit again.

**Cause.** `Provenance` has 40 bits for a rule's number, and a restore puts the generation at bit 44.

**Fix.** `admitting_rules.h` packs the generation into as many bits as the admission epoch's generation has, which leaves at least 30 for the offset.
Without a restore the bits are those of 0.4.0. After one, a flag tells them from 0.4.0's truncated numbers, which are completed from the deciding rule
or else shown as unknown. The conversion of 0.3.0's entries packs them too.

**Rejected.** Wider fields, which cost 4 bytes for each entry and a new table layout. A fixed 9 + 31 bits, which cannot be told from the entries that
0.4.0 hands over.

**Cost.** One call with a few shifts for each new entry. In three alternating runs on a loaded machine, `OpenConnections` made 342, 450 and 454
thousand opens a second with the packing, and 365, 410 and 521 without, which cannot resolve it. Six runs of the whole tree gave 379 to 579, beside 379 to
618 for 0.4.0; the tree was slower in four, and has other changes of that path.

**Tests.** `AdmittingRulesTest`, and `test_rule_that_is_created_after_a_restore_is_named_as_admitting`.
