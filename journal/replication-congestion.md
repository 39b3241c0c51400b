# Congestion control for replication

On [real machines](fleet-0.4.0.md#runs-6-to-8-region-with-that-change), switches whose shared machine had saturated its network sent up to six times more, over half of it in full-size datagrams.

## Reproducing it

`src/switch/pipeline/congestion_test.cc` runs 24 real datapaths in virtual time, on six machines with a limited transmit queue each. As in the region, a host has 40 ports, about 3,000 entries,
11 opens a second, and a capacity of 160 datagrams a second. It sends 91 when healthy, two thirds of them for replication. The control plane is ideal, so leases are not modelled.

Two machines were limited to 80 datagrams a second for each host, for 15 s. The collapse spread to the other machines, and never ended. The 20 s after the limit was lifted:

| Datagrams/s of a host | Pushes | Pings | Answers to refills | All | Lost | Handshakes that complete |
| --- | --- | --- | --- | --- | --- | --- |
| healthy | 26 | 0 | 0 | 91 | 0 | 100% |
| after the overload | 237 to 347 | 132 to 164 | 74 to 155 | 642 to 813 | 75 to 80% | 11% |

Three loops fed it. Every port repeated its round every 100 ms. Lost answers made holders look silent, so they were replaced, and each new one needed a fill. Unfilled holders then refilled from each other.

## Options

| Design | Outcome |
| --- | --- |
| a retry budget that answers replenish | Not built. It settles where the loss is 1 - 1/gain, or 60%, and tenants' packets and leases share that loss. |
| a rate for each link | Not built. After a holder's restart it would need a second to rise again; a window needs eight round trips. |
| one window for the machine | Not built. Its switches share no memory, and the bottleneck may be elsewhere. |
| **a window for each holder, as in TCP** | Chosen. It covers repetitions, fills, reads and refills, and a healthy link never reaches it. |

## Steps

The changes accumulate. "Mild" is the case above, with a queue of 40 datagrams. In "severe", three machines have 30 to 36 datagrams a second, which the tenants' packets alone fill. Rates are those of a slowed host.

| Change | Result |
| --- | --- |
| a window of bytes; one round trip estimate for each link, not each port | Mild: 192 to 281 during the overload, and normal 10 s after it. Seven small pushes fit the smallest window, each in its own datagram. |
| the first request of an instant costs a datagram | Mild: no better, 218 to 296. Severe: still collapsed, at 570 to 920. |
| all links share the least round trip; a partial answer adds nothing to the window | Mild: 123 to 159. Severe recovers in 15 s, but not with a queue of 4. |
| any timeout of a push halves the window; at most 12 pings a second after the first 100 | Mild: 111 to 125, and normal at once. Severe recovers in 10 s with a queue of 4. With one of 1,000, which is 7 s long, 3,000 replicas stay incomplete. |
| a slow pong replaces only a holder that has been silent for four such round trips; refills' opens back off | That queue: 36 instead of 84 placement epochs in the first 5 s, and 1,760 replicas stay incomplete. |
| no refill for 20 s if the host has just proved to be only slow | 1,500 stay incomplete |
| a fill request repeats no round while there is a queue; round trips of up to 10 s are estimated | all are complete after 45 s |
| one sample in a round trip | after about 60 s. The other cases are unchanged. |

## Wrong guesses

- **Delay alone would tell congestion from loss.** A link that is added during congestion takes the full queue for its least round trip, and a short queue has no delay to show. Only a restore's reads
  still get the benefit of the doubt, for two attempts, because packets wait for them and they must finish at 30% loss.
- **Refills kept the long queue full.** Counting messages showed none. Each fill request, four a second for each port, made the host repeat a full datagram outside the window.
- **Three samples would outlast an outage.** Three ports' opens gave three long samples at once, and the next lost datagram was repeated after 2.8 s. The simulator's `zones` profile found that in one of 400 seeds.

## What remains

- The smallest window is one datagram in a round trip, for each holder and shard. With the tenants' packets, a machine at 88% of its normal rate still loses 26 to 38% of what it sends.
- Opens are outside the window, because a holder ignores them until it has the listing. 256 may be outstanding for each holder.
- Nothing shortens a long queue before it overflows, and leases wait in it too.
- On a link that loses a fifth of its datagrams without congestion, pushes now get what TCP would.
- This has not run on real machines.
