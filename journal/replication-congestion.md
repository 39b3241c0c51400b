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
| **a window for each holder, as in TCP** | Chosen. At first it covered every request, which [was wrong](#the-first-version-lost-data). |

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

- **Delay alone would tell congestion from loss.** A link that is added during congestion takes the full queue for its least round trip, and a short queue has no delay to show.
- **Refills kept the long queue full.** Counting messages showed none. Each fill request, four a second for each port, made the host repeat a full datagram outside the window.
- **Three samples would outlast an outage.** Three ports' opens gave three long samples at once, and the next lost datagram was repeated after 2.8 s. The simulator's `zones` profile found that in one of 400 seeds.

## The first version lost data

An independent tester (a model) opened UDP flows over a link with a round trip of 10 ms and random loss, waited 140 ms, and wiped both ends. The window gave changes only TCP's rate, so replicas were seconds behind.
Also, `restore-many-ports` failed three times of three beside other workloads, with stalls of 7 to 17 s. I blamed the window for that too, but [it still fails there](zones.md#misses-beside-other-workloads). My tests had no case of random loss at a high rate of opens.

| Loss; opens/s | Flows lost without a window | First version | Now | Replicas complete after the wipe: without a window; now |
| --- | --- | --- | --- | --- |
| 2%; 25,000 | 0 | 16,009 of 75,000 | 0 | about 2 s; 6.6 s |
| 5%; 10,000 | 0 | 16 and 427 of 30,000 | 0 | about 2 s; 4.7 s |
| 20%; 2,000 | 0 | 104 and 765 of 6,000 | 0 | about 2 s; 3.8 s |
| 20%; 10,000 | 0 | 19,111 of 30,000 | 0 | about 2 s; 16.8 s |

| Change | Result in the model |
| --- | --- |
| restores are exempt, and so are changes unless 60% of the attempts time out | Mild: 160 to 177. Severe: still at 243 after 20 s. |
| while a long queue loses datagrams, changes leave in batches | Mild: 116 to 146. Severe is normal after 15 s, and with the queue of 7 s after 55 s. |
| many unanswered opens are repeated every 500 ms | that queue: a tenth less during the overload, and no earlier recovery |
| a slow host is not added to five listed holders | half as many incomplete replicas, but a relapse after 50 s |
| at most three datagrams in flight while there is a long queue | no gain; removed |
| after two slow pongs, working holders stay for 1 to 5 minutes | Severe is normal after 5 to 15 s, and with that queue after 30 s. The relapse had been the return of all hosts to their best-ranked holders. |

## What remains

- A machine at 88% of its normal rate offers 1.3 to 1.6 times that rate, and loses 31 to 44% of it. With a queue of 4 or 1,000 and no room beside the tenants' packets, it offers up to twice its normal rate.
- Opens are outside the window, because a holder ignores them until it has the listing. 256 may be outstanding for each holder.
- Nothing shortens a long queue before it overflows, and leases wait in it too.
- On a link with random loss, fills get only TCP's rate, as in the last column above.
- The model has no CPU limit and no leases. Only the first version has run on real machines.
