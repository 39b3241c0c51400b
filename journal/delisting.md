# When a holder leaves

The [audit](audit.md) found two faults in delisting, and the [simulator](simulator.md)'s sweep of `cff296c` a third. None gave a wrong verdict.
Each has a test in `delisting_test.cc` that fails without its fix.

## A holder left before the commit

A holder discarded its replica when it applied its delisting, but the port's host awaited it until the commit. With two of three relays killed
in between, a reversal waited for their whole outage, 7 s.

| Option | Result |
| --- | --- |
| The host stops waiting when it applies the epoch | Unsafe. After a wipe it may follow a relay without that epoch, and read a stale replica. |
| **The holder serves until the commit** | Chosen. To the other switches it is a holder whose policy lags, which is already safe. |

The holder remembers the first epoch that ended its listing; under constant edits its applied epoch might never be committed. A holder that is listed anew has
the opposite problem: the host may learn of the commit first. An open that names the new listing therefore ends the old one.

What remains: the committed placement is kept only in memory, so a host or departing holder that restarts before the commit cannot use it, and the reversal waits.
So does a host that misses the notice of a commit that its holder got. Storing the placement would need a list of unbounded length in each partition's header.

The oracle had waived every wait for holders while the latest placement was uncommitted. It now requires the packet if the committed holders are available. Random faults
rarely get there: 7 packets in 500 `recovery` seeds, and none in 500 `default` seeds. The unit test is the real check.

## A host blamed its holders for its own outage

After 4 s of isolation a stream retries every 500 ms. A ping reached a fourth host first, which was listed and filled, and the three healthy holders were
delisted before their next retry. Then each was avoided for 3 s. `collisions` seed 3167571 is the same.

| Option | Result |
| --- | --- |
| Never go below two filled holders | Not tried: a small cluster with a dead host would open no same-host connection. |
| Retry all silent streams whenever any silent one answers | Not tried: a holder that answers opens but loses large pushes recovers every 240 ms, and would keep a dead one listed. |
| **If all of a port's streams are silent and any switch answers, each gets five new attempts, at most every 500 ms** | Chosen. It delays the replacement of three dead holders by 240 ms. |

The 3 s of avoidance are for a holder that fails but answers pings. Failed holders are now pinged too, and one that missed three pings is usable at its first pong.
A host that lacks holders pings every 250 ms instead of every second.

The first version of the test passed without the fix: with one start time for retries and pings, the retry always came before the replacement was filled.

## Exceptions left before their replacement

A migrated port delisted silent exceptions as soon as one other replica was filled. An exception that was also one of the host's holders stayed listed, with
a new starting epoch, so the delisting ended no wait and only discarded a complete replica. It now leaves together with the host's listing, and other
exceptions follow the rule for holders: two filled replicas, or one with no replacement pending.

## An empty list

With five of six switches killed, the survivor delisted all of its holders for a waiting packet. That stays: otherwise one dead switch of two would refuse
same-host connections for 10 minutes. The cost is that a wipe of the survivor, before any other switch returns, loses its entries.

## A tenant's deletion did not wait for the holders

`DELETE /v1/connections` answered once the tables had deleted the entries. A holder that was cut off kept them for up to 5 minutes, and a wipe or migration then
brought the connection back. The answer now waits like a reversal, which also delists a silent holder, and reports the host after 2 s. It awaits every tombstone of the tenant's ports,
not only its own: a repeated request finds nothing to delete, and would otherwise report success. An unbound port has no table, so its replicas are not reached.

## Three seeds were the oracle's error

In `recovery` 3036663 and 3102333 and `collisions` 3177195, "abandoned a replica that it needed", the table had restored the entry and then deleted it, because the
remote port was deleted. Only silent hosts still had it, so the oracle took them for unread. It now ignores entries of deleted ports there, as it does for deletions.
