# Each `node restart` lets 2.5 s of extra traffic through an ingress limit (regression of b543e9b3) (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `fix6-restart-exceeds-ingress-limit` in tests/open_bugs.

**Class** B.

**Trigger.** A VM floods a port on its own host, which has an ingress limit (500 packets a second, burst 50). The switch has a planned restart.

**Promise.** UL1 and UL6: at most the burst plus the rate times the period, and one new burst for a restart. Also the record's "the long-term rate is unchanged".

**Expected.** At most about 3,450 packets over three restarts: 0.4.0 passes 3,337, and `--control` 3,050.

**Got.** 7,089, 7,518 and 8,303: over 1,000 extra packets, or 20 bursts, for each restart. An egress limit held in the same test; senders on other hosts were not tried across a planned restart.
The first start of a switch appears to grant the same excess.

**Cause** (from the code). A new policer has `surplus_ = INT64_MAX` (src/switch/pipeline/policer.h), and a new worker assumes a pause of 2 s before its start (io/pause_detector.h:13), also after a handover,
whose predecessor has spent those tokens. For a sender on the same host, `has_read` is always false (metering.cc:33-36), so for 1 s every fresh packet counts as having waited since then.

**Fix to try.** Start the initial pause at the predecessor's last read (handover time, or its heartbeat in the segment). For a local sender, use that sender's egress arrival time.
