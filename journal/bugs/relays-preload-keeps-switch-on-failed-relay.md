# A preload kept a switch on a relay without leases

**Found by** an independent tester (a model).

**How it showed.** A relay lost its peers and the controllers while it sent a preload at 30 Mbit/s. The switch stayed, and refused every
tenant's new connections for 3.2 s.

**Cause.** Each fragment of any message put off the failover by 400 ms.

**Fix.** A fragment puts it off only while the relay's last grant was fresh when it was sent, and only until the switch's lease has 400 ms
left, as an overload notice does. So a slow link still does not restart a transfer.

**Cost.** The transfer starts again on the next relay.

**Test.** `PreloadingSwitchLeavesARelayWithoutLeases`. Its first version passed without the fix, because the standby link moved the switch.

**Failed attempt.** The limit of 400 ms at first applied to every transfer. At about 1.5 Mbit/s, with a queue for each sender, the fragments delay
every grant by more than that, so the switch moved for ever. It now moves once: `LargeUpdateArrivesAlthoughItDelaysEveryRelaysGrants`.
