# Outbound packets that waited at a paused gateway leave after later ones (open)

**Found by** an independent tester (a model). The test is `history-paused-gateway-reorders` in tests/open_bugs.

**Cause.** Hosts move their flows after three missed pings. When the gateway resumes, it sends what had reached it before, and cannot know which flows have used another gateway since.

**Designs considered.** None was built.

| Design | Problem |
| --- | --- |
| Drop what has waited through a pause of over 200 ms | It also loses the packets that nothing has overtaken: all of them if every gateway was paused, or a host never moved |
| Hold them until the host's next ping says whether it has moved | It loses a flow's last packets, delays all others by 100 ms after any short stall, and races with the host's decision |
| Return them to their host, which sends them again unless the flow has sent since | Exact, but each entry needs the time of its last outbound packet, for which its cache line has no room |
