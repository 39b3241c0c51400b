# A listing behind a distant leaf timed out, although the link was fast

**Found by** an independent tester (a model).

**How it showed.** 24 hosts were behind one leaf, at a round trip of 400 ms. `GET /v1/connections?limit=10000` took 6 to 20 s and omitted up to 7 healthy hosts, and another tenant's small listing took up to 3.6 s. Release 0.4.0 took 0.8 to 1.7 s.

**Cause.** Since fdb42755 a leaf's answers share one [window](../control-link-windows.md). It starts at 16 KiB, and grows by about a third in each such round trip, so the listing's megabyte needed a dozen, and the query's 5 s passed. The window's upper limit, which was suspected first, is not what a listing of that size meets.

**Fix.** A switch compresses an answer of over 8 KiB with Zstandard, if its relay's query allows that. The leaf sends answers of up to 1 KiB first.
Three listings then took 1.05, 1.09 and 0.78 s, and the other tenant's 0.41 to 0.5 s.

**Rejected.** Doubling the window in each round trip. It overruns a slow link or TCP's congestion window, and the lease requests then wait. Not built.

**Limit.** The window is unchanged, so an answer that is still hundreds of kilobytes after compression can time out at such round trips.

**Test.** `LinkWindowTest.LargeListingBehindADistantLeafIsCompleteAndDelaysNoSmallQuery`.
