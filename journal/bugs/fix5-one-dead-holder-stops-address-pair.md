# One dead host stops all opens with an address pair while the controllers are down (class B, regression of fd130ffc) (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `fix5-one-dead-holder-stops-address-pair` in tests/open_bugs.

**Trigger.** 3 hosts. The controllers are down, and the switch that has neither end is killed. One VM uses an address pair of which it is the only owner (a virtual IP; by the code also an appliance's prefix).
**Promise.** CP8 (controllers down: new connections work); placements.md, "Late holders": "One holder that has stopped answering is not awaited".
**Expected.** Opens complete, as in 0.4.0 (`--previous`), with `--fixed-ip`, and without the dead host (`--control`).
**Got.** 6 of 6 opens fail (TCP to the pair, UDP from it), for as long as the fault lasts. With controllers (`--with-controllers`) the first takes 0.3 s.
**Cause.** src/switch/pipeline/pin_tracker.cc:98-99 now calls `PollRestoreQuorum` for a sole owner. With two holders that requires both (replicated_port.cc, `required_count`), and only a controller can renew the dead one.
**Fix to try.** For a sole owner, do not await a holder that has stalled: the pin only routes, and without it packets reach that owner anyway.
