# A migration makes unfinished handshakes `established`, and they keep the quota for 5 days (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `core-migration-establishes-half-open-connections` in tests/open_bugs.

**Class** B (allowed connections refused; `connections` answers wrongly). **Needs** plain use (a migration). The script takes 150 s.

**Promise** CLI13 (lists live connections), CN11 (new connections "wait briefly" after a migration), docs/connections.md, Timeouts: "TCP, in the handshake: 120 s". That table names a longer timeout only for a restored *close*. It calls the figures minimums, so the listing and the refusal are the complaint.

**Trigger** With `connections_per_host` 100, send 100 SYNs, which the server answers; no ACK follows (a scan or SYN flood). Migrate the server. Wait 140 s.

**Expected** No connection is listed, and a new SYN passes, as with `--control` (no migration).

**Got** 100 connections are listed as `established`, and a new SYN is dropped as `quota_exceeded`. By the code they last 5 days, and every further migration restarts that. A port under a SYN flood from the outside may keep 16,384 handshakes, so each migration or wipe would add as many (not run).

**Cause** src/switch/conntrack/record.cc:29 (`MakeEntry`) and :190 (`ResetProtocolState`, also at a change of `udp_address`) set `kEstablished` on every copy, because the end of a handshake is not replicated.

**Fix to try** Replicate an "opening" bit, and mark the entry changed when it is still unestablished after a few seconds (no cost for normal opens) and again if it then completes. Restore such a copy with the handshake's timeout; the other end's confirmed entry covers a missed completion.
