"""Open bugs of the API and its clients."""

from open_bug_runner import make_test

test_open_bug = make_test(
    deterministic_names=[
    ],
    timing_dependent_names=[
        "api-large-write-locks-external-network",
        "clients-follow-ends-at-token-expiry",
    ],
)
