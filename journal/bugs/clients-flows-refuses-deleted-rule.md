# `flows --rule` and `--port` refused the ID of a deleted rule or port

**Found by** an independent tester (a model).

**Symptom.** The records existed, and a `cut` even showed the ID, but the filter got 404.

**Cause.** IDs were looked up only among existing resources.

**Fix.** An unknown ID is looked up in the project's history, in slices. `connections --rule` does the same. `delete-connections` does not, because it
matches only the rule that decides now.

**What remains.** Once the history has expired, nothing maps the ID to its number, and the filter gets 404.

**Tests.** `test_filters_take_the_id_of_a_deleted_rule_or_port`.
