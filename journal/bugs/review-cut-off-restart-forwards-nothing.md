# A restarted switch forwarded nothing until it reached a relay

**Found by** the simulator, and traced by an independent reviewer (a model).

**How it showed.** Three simulator seeds lost or delayed allowed packets: `default` 7228447, and `collisions` 7167740
and 7089205. On real processes, a cut-off switch delivered 0 of 6 segments after a restart.

**Cause.** A switch served no port while its policy was older than the last placement that its table had followed. A
deferred delisting, applied again at its commit, raised that epoch to a watermark that the cache lacked. A kill before
the cache's background write had the same effect.

**Fix.** The commit of a delisting no longer raises the epoch. And a switch whose policy is older now serves each table
whose binding that policy names. It changes no partition's role, serves no replica and uses no holder until it has
caught up, since its lists may be outdated. Its verdicts need the other end's stamp
([why](switch-enforced-edit-undone-by-kill.md)).

A port that is not in the cache at all still waits for a relay: the switch knows neither its network nor its VM.

**Cost.** None.

**Not chosen.** Writing placement changes to the cache first. Edits would wait behind the disk, and an older or
unwritable cache would still stop forwarding.

**Test.** `OldPolicyTest.CommitOfADelistingNeedsNoLaterEpochInTheCache` and
`ConnectionFlowsAlthoughThePolicyLacksAPlacement`, and the three seeds.
