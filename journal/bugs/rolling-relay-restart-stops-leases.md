# Relays that restart 4 s apart under load can all be without a lease

**Found by** [the full-load run](../fleet-0.5.0.md) of `machines-2000-full` at 21fe123d.

**How it showed.** The workload restarts the three relays in turn, every 4 s, without waiting for their health. They granted leases again after 1.6, 3.5, 10.3, 10.0 and 2.7 s, so for about 2.5 s none did.
All hosts together lost 3.9M allowed packets. With 500 hosts each restart had taken about 1 s.

**Cause.** A relay stores nothing, so it starts by copying a snapshot of the whole policy, and that copy runs at the speed of its source's event loop.

- `GapFiller` asks a source 10 ms after the first one has reported a head. A starting relay connects to the other relays itself, whereas controllers find it only at their next attempt. So the source is usually a relay, which has just taken over the restarted one's switches.
- The source exports 64 KiB in each iteration of its loop. It then sends one fragment of at most 32 KiB in each, within a window of at most 128 KiB on a short link, and after every smaller background transfer.
- `GapFiller` keeps a source that is heard every 400 ms, however slowly the snapshot arrives, even beside idle controllers.
- If the source restarts, the copy begins again from nothing.

So each slow restart leaves more load on the next one's source. In the run, the main thread of the last working relay was running or waiting for a core for 75 to 90% of the time. That of the third relay to restart used under a quarter of a core for 7 s,
and the standby controllers' a twentieth. That relay granted leases 2.6 s after the last working one had stopped.

No timeout of 10 s is involved: these links have none over 5 s. The logs do not name a snapshot's source, so the sources in the run are inferred from the code and the CPU times.
Why the fourth restart needed another 6 s after the last working relay had stopped was not traced.

**Is it a regression?** The mechanism is not: `GapFiller` and `LogServer` are those of db2537ce, which had the same limits on fragments and windows. Seconds from a relay's start until it is healthy, with both builds at once on three cores each of a busy machine:

| Policy and load | db2537ce | 691d9976 |
| --- | --- | --- |
| `scale-bench`'s 2,000 hosts, idle | 0.53, 0.55, 0.39 | 0.40, 0.54, 0.48 |
| that, with 300 edits/s | 0.77, 0.80, 0.71 | 0.87, 0.79, 0.77 |
| that, idle, and the other relays run for 1 ms after each pause of 20 ms | 2.5, 1.3, 1.8 | 2.4, 3.1, 1.3 |
| the test's 800,000 addresses, with pauses of 50 ms | 1.9, 1.7, 1.5, 1.9, 1.4, 3.4 | 2.4, 1.6, 2.0, 1.5, 1.1, 1.8 |
| 100 ms | 2.7, 2.7, 4.9, 3.1, 5.3, 3.9 | 3.7, 2.5, 2.6, 3.4, 3.2, 1.7 |
| 200 ms | 4.0, 10.0, 10.6, 9.3, 1.3, over 20 | 5.6, 7.9, 6.2, 5.2, 2.1, 14.3 |

But 0.4.0's run of this workload had no such outage. Whether the relays are now busier at full load, or that run's machines were faster, is open.
`LinkWindow` now shrinks at 200 ms of delay instead of 400, and lagging tenants add transfers that precede a snapshot; these runs do not show a cost of either.

**Fix.** `GapFiller` keeps a request open at each source that it has asked. If none has answered after 400 ms it asks another, first the active controller, and uses the first answer.
At most two relays are asked at a time, and a source that was slow ranks behind the others, which matters for a replay of many short answers. A source that restarts therefore loses only its own copy.

A source also sent the smallest background transfer first, so its switches' preloads kept a log answer back for as long as they lasted. In [the overload experiment](overloaded-relay-lags-every-switch.md)
a relay stayed 12 s at one epoch that way. Log answers now precede the other background transfers.

| Option | Outcome |
| --- | --- |
| always ask the controller | its sequencer would export a snapshot at every restart, and it may be the slow one. Not built. |
| leave a slow source for another | loses the bytes so far, and the next may be slower. Not built. |
| give the snapshot a share of the source's time | the window still opens once in each of its turns. Not built. |

**Cost.** A copy that takes over 400 ms is usually made twice: the controller exports in slices of 1 ms between edits, and the later snapshot is received and discarded.
Behind a link that limits the copy, that can double its time. The edit path is otherwise unchanged.

**Test.** The first test paused the other relays, and allowed 4 s. It failed in three of three runs before, and passed in three of three after. Being timed, it was replaced by `test_a_restarted_relay_does_not_wait_for_a_copy_from_a_slow_relay`,
whose relays would need 90 s. `RelayRestartTest` bounds the time of a snapshot and of a replay in virtual time.
They show the slow copy, not the lost packets: the full-load run has not been repeated.
