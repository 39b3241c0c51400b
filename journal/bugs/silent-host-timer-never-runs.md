# A host that failed with its relay was never delisted

**Found by** the developers, who had documented it.

**Symptom.** A restore that needed a dead holder's delisting waited without end if that holder's relay was down too or, after a failover, if any relay was.

**Cause.** The controller counted a host's 10 minutes of silence only while it could reach that host's last relay, because a live switch stayed with a relay that had lost the controllers.

**Fix.** Switches [now leave such a relay](history-relay-without-controller-strands-hosts.md), so the time counts whenever a majority of the relays answer.

**Cost.** A host that for 10 minutes can reach only relays without a controller is delisted as a holder, like any host that is cut off.

**Tests.** `PlacementWriterTest.HostThatFailsWithItsRelayIsDelistedAlsoAfterAFailover`. `OnlyAHostThatItsRelayHasNotHeardIsDelisted` failed with this change until switches moved.
