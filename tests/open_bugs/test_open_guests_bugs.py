"""Open bugs of Ethernet guests."""

from open_bug_runner import make_test

test_open_bug = make_test(
    deterministic_names=[
        "guests-ufo-datagrams-dropped",
    ],
    timing_dependent_names=[],
)
