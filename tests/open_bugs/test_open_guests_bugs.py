"""Open bugs of Ethernet guests."""

from open_bug_runner import make_test

test_open_bug = make_test(
    deterministic_names=[
        "guests-deleted-prefix-never-withdrawn",
        "guests-dhcp-reply-too-large",
        "guests-pair-mac-hides-port-mac",
        "guests-ufo-datagrams-dropped",
    ],
    timing_dependent_names=[
        "guests-announcement-fails-dad",
        "guests-vrrp-fifth-address",
    ],
)
