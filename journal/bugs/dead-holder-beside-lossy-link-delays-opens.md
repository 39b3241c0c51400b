# A dead holder beside a lossy link delays opens

**Found by** the simulator: [`workers` 198](../simulator.md#three-seeds-after-a-change-of-timing). Open.

**Symptom.** A flow's first datagram waited for 0.74 s, although only one holder had failed, and [one is not awaited](../../docs/placements.md#late-holders).

**Cause.** The holder had been late, and had answered, shortly before it failed, so it was silent but not `IsUnresponsive`. The link to another holder was lossy, because of paused workers.
`ReplicatedPort::CountLateHolders` then takes the silence for loss on the host's own link, until it has lasted for 1.5 s. Opens wait until then, or until a replacement has the entry.

**No fix was tried.** The rule is deliberate: if such a silence counted as a failure, a connection on a lossy link could open with too few copies. A fix must tell the two apart,
and no rule can do that exactly: a live holder whose datagrams were all lost so far has shown the same as a dead one. Deciding sooner is as safe only with more attempts in that time,
such as pings to all holders until another has answered a dozen. Those add to the load of a link that is already lossy, and a wrong decision costs a promised copy, whereas this bug costs time.

**Test.** `KnownIssueDeadHolderBesideALossyLinkDelaysNoOpen` is expected to fail. With 35% of the pushes lost, the slowest of 30 opens takes 0.21 s. After one holder is killed it takes 0.75 s with UDP and 1.45 s with TCP.
