# The switch announced a dead VM's claim to its successor, whose duplicate address detection failed

**Found by** an independent tester (a model).

**How it showed.** The only VM with a shared IPv6 address had it as `dadfailed`, and so never used or announced it.

**Cause.** Each claimed address was announced to every guest whose link came up. RFC 4862 makes that a duplicate while the address is tentative, and RFC 5227 a conflict for IPv4.

**Fix.** A guest that may claim an IPv6 address gets a solicitation from it instead. Announcing nothing, in either family, was tried first, and [broke next hops](guests-co-owner-keeps-stale-next-hop.md).
IPv4 has no such second form, so a guest that probes by RFC 5227 can still see the dead claim as a conflict. Linux itself does not probe, and that case was not run.
A delay after the link comes up was rejected: a guest can add an address at any time.

**Tests.** `test_a_dead_owners_claim_does_not_fail_duplicate_address_detection`.
