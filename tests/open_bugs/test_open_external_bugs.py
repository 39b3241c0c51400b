"""Open bugs of routers, gateways and public or shared addresses."""

from open_bug_runner import make_test

test_open_bug = make_test(
    deterministic_names=[
        "known-floating-ip-tuple-in-use",
        "known-new-owner-syn-times-out",
        "reports-half-range-pairs-cut-off-network",
    ],
    timing_dependent_names=[
        "restart-loses-gateway-detour",
        "history-hairpin-passes-after-enforcement-wait",
        "history-paused-gateway-reorders",
    ],
)
