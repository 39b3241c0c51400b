"""Open bugs of switches and the control plane under faults and load."""

from open_bug_runner import make_test

test_open_bug = make_test(
    deterministic_names=[
        "core-migration-establishes-half-open-connections",
    ],
    timing_dependent_names=[
        "limits-many-ports-hold-forwarding-thread",
    ],
)
