"""Open bugs of the operator's tools."""

from open_bug_runner import make_test

test_open_bug = make_test(
    deterministic_names=[
        "operator-removed-controller-keeps-token",
        "operator-removed-learner-blocks-rejoins",
    ],
    timing_dependent_names=[
        "operator-removals-take-last-controller",
        "operator-removed-controller-leads-at-start",
        "operator-removed-old-member-rejoins",
        "operator-restore-fences-slow-host",
        "operator-unjoined-member-blocks-restart",
        "operator-up-skips-draining-controller",
    ],
)
