"""Open bugs of the API and its clients."""

from open_bug_runner import make_test

test_open_bug = make_test(
    deterministic_names=[
        "clients-fixed-ips-drop-slaac-address",
        "clients-keystone-403-hides-committed-write",
        "clients-structured-field-sort-gets-500",
    ],
    timing_dependent_names=[
        "api-large-write-locks-external-network",
        "api-unplugged-event-lost-at-failover",
        "clients-follow-ends-at-token-expiry",
        "clients-renamed-project-alternates",
        "review-nova-event-batch-too-large",
        "review-nova-service-token-ignored",
    ],
)
