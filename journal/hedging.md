# Hedging: the first of two relays

## Problem

A wide edit waits for the slowest relay and its path. The first of two paths had cut a bare datagram's p99 by 12 to 14%. A paused relay also cost
its hosts 115 ms on 63 machines: up to 60 ms to detect it, 20 ms for the ping, and a new subscription. Shorter timeouts would have moved leaves needlessly.

## Options

Two relays cut a switch's stream at different epochs, so their updates are not duplicates that one could simply drop.

| Design | Outcome |
| --- | --- |
| two connections to one relay | covers a lost segment, but not the relay's machine. Not built. |
| the second relay follows the switch's position | that position changes about 12 times a second, so most wide edits would find one of a leaf's switches stale. Not built. |
| the switch trims overlapping updates | wakes each switch twice. Not built. |
| **the leaf trims them** | each delta of a [shared update](relay-overload.md) has its epoch, so the leaf omits those that the switch has. The switch is unchanged. |

Trimming is valid if the host's set of scopes is the same throughout both updates, and if both relays have the same history. For the first, the second relay skips
to its head whenever the set changes, and the leaf never bridges a gap. For the second, relays send 4 bytes of each epoch's hash. Relays can
differ at one epoch only after etcd has lost records, but joining two such histories would give a wrong policy with a valid hash.

The leaf cannot trim a snapshot or a fragment. If one follows a hedge that is still ahead, the leaf restarts that switch's session, which costs a round trip.

## Results

| | Without | With |
| --- | --- | --- |
| slowest enforcement while a relay is paused, 63 machines, one run each on different machines | 115 ms | 55 ms |
| the same in virtual time, with 1 ms a hop | under 100 ms | at most 8 ms |

On those machines the second relay was first with 134,090 of the 1,086,317 messages that leaves passed on.

On one machine there is no slow path to avoid, so `scale-bench` shows only the cost. With 20,000 hosts and five relays:

| | Without | With |
| --- | --- | --- |
| last of 100 to 850 hosts, p50 / p99 ms | 11.5 / 28, 10.3 / 27, 9.6 / 23 | 11.7 / 33, 11.8 / 27 |
| relays' cores | 4.8, 4.6, 4.5 | 5.8, 5.7 |

Hedging is on by default because it hides a relay's failure. These runs show no gain without one.
