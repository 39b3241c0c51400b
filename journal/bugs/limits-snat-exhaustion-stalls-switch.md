# A VM without free SNAT ports to two servers stalled the switch

**Found by** an independent tester (a model).

**Symptom.** 1,024 opens a second to two exhausted destinations delayed another tenant by 0.4 to 0.9 s. With 64,512 ports the switch hung.

**Cause.** Each open tried every port. Only one exhausted destination was remembered, so two evicted each other. The search was not charged, and did not yield.

**Fix.** An open tries 32 ports from a random one, as before. After that it continues its destination's search, which all its opens share, by at most 512 ports,
and waits if that is unfinished. The probes are charged to the tenant like [route lookups](limits-route-lookup-stalls-switch.md). A search that has
tried every port stands for 20 ms plus 4 us for each port ([since changed](fix1-exhausted-destinations-block-other-opens.md)), also if it found only ports that wait for a holder. The shared cursor also makes the last opens
before exhaustion cost one pass together, instead of one each.

**Rejected.** A bound of 128 probes refuses opens while ports are free. A bitmap for each destination costs up to 8 KiB for each of a million destinations,
and would still need the entries' lookups, because connections expire lazily.

**Cost.** A port that becomes free is noticed after up to 24 ms instead of 20 with 1,024 ports, and 278 ms with 64,512.

**Test.** `SnatLargeTest.OpensToExhaustedDestinationsDoBoundedWork`.
