"""Open bugs of switches and the control plane under faults and load."""

from open_bug_runner import make_test

test_open_bug = make_test(
    deterministic_names=[
        "floating-ip-former-owner-not-probed",
        "two-dead-zones-stop-opens",
        "core-migration-establishes-half-open-connections",
    ],
    timing_dependent_names=[
        "labelled-switch-partition-loses-new-connections",
        "relays-backlog-allowance-fences-slow-leaf",
        "limits-many-ports-hold-forwarding-thread",
    ],
)
