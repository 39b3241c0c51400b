# Two dead holders stopped all opens between two healthy hosts

**Found by** an independent tester (a model). It was a regression of [the wait for late holders](known-late-replication.md), and in no release.

**Symptom.** With the controllers down and two holders of a host killed, or with 3 of 5 switches killed, every open that this host had to record failed. 0.4.0 served them.

**Cause.** `CountLateHolders` excused only one failed holder, because several silent ones may mean that the host's own link has failed. It never found out which.

**Fix.** It excuses every failed holder once another switch has answered for 200 ms. That is another holder, or else the other end's switch, which the port pings with its holders.
The 200 ms let every working holder answer after an outage of the host's own link.

| Option | Result |
| --- | --- |
| Take the packet that opens the connection as proof. | Rejected: a first datagram shows only that the host receives. `OpensWaitWhileTheirHostReachesNoOtherSwitch` has that case. |
| Excuse a holder after 1.5 s of silence. | Rejected as the only rule: a fault or an edit can overtake an open that waits so long, so the audit and the simulator would have kept their excuses. It still applies if a holder answers pings but no push, as on a saturated link. |
| Always ping every 250 ms. | `CongestionTest` collapsed: 3 times the normal rate 45 s after the overload, and 28% of the handshakes. If the holders were late before their silence, the interval is now 2 s, which gave 1.13 times, as without pings. With paced retries the overload itself then had 2.19 times, against 1.50 without pings, so a port with a congested link sends none: 1.36. |

The restored simulator found two faults in the first version. A holder whose last message was a late answer did not count as answering (`workers` 348),
and a pong from another port's holder counted as one from this port's. Each made an open wait for 1.5 s.

**Cost.** The slowest of six opens after the kills took 0.23 s on real processes, and the others up to 3 ms. While no holder answers and a packet waits, a shard sends at most four pings every 250 ms.
An open with timely holders does what it did.

**Tests.** `OpensPassWhileOnlyTheOtherEndsHolderRuns` and `OpensPassWhileEveryHolderIsDead`. The audit and the simulator [require these opens again](../changed-checks.md#the-checks-of-late-holders-restored).
