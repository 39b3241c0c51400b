# An exact RST after a retransmission leaves a "live" connection for 3 hours (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `core-reset-after-retransmission-keeps-entry` in tests/open_bugs.

**Class** B (a dry run's count is wrong; the quota fills). **Needs** plain use (one lost segment before an abort). The script takes 50 s.

**Promise** CN23/CN24 (a RST with exactly the next sequence number closes; closed is 30 s), API25 (a dry run counts *live* connections).

**Trigger** A client sends two segments and retransmits the first. The server acknowledges both. The client sends a RST with exactly its next number. 20 times, with a quota of 20; wait 45 s.

**Expected** Nothing listed, 0 cut, and a new SYN passes, as with `--control` (no retransmission).

**Got** 20 listed as `closing`, the dry run counts 20, and a new SYN is dropped as `quota_exceeded`.

**Cause** src/switch/conntrack/lifetime.h:100 (and `TrackSentSegment` in lifetime.cc) sets `local_sequence` to each sent segment's end, so a retransmission moves it back. `TrackReset` then takes the RST for stray.

**Fix to try** Move it back only by more than `kMaxLagBytes`, as `TrackAcknowledgement` does; a handshake resets it anyway.

**Related** edge-reset-after-fin-holds-snat-port (another cause, same effect).
