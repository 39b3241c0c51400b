"""Open bugs of the operator's tools."""

from open_bug_runner import make_test

test_open_bug = make_test(
    deterministic_names=[],
    timing_dependent_names=[
    ],
)
