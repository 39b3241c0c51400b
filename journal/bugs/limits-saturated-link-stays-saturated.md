# Redundant datagrams kept a congested link full

**Found by** an independent tester (a model).

**How it showed.** After 5 s of congestion, the queue of 16 idle switches was still full a minute later, and their leases lapsed. Each offered 110 to 140 link datagrams a second.

**Cause.** Behind a queue of over 50 ms every message is overdue, so both ends of every link sent a datagram at each tick of 25 ms. The rate control limited only bytes, and no answers.

**Fix.** A switch or leaf sends datagrams only on the link that carries its leases. An end sends at most one that is not full in 50 ms, answers included; without loss, one for each message; and when half are lost or round trips exceed 1.3 s, one of any size in 200 ms. The last state ends only with a loss at a shorter round trip, which a draining queue does not cause.
The queue now drains within 10 s, with 10 to 18 link datagrams a second for each switch. Without the rule on round trips it took 10 to 15 s, with 40. Tunnel datagrams, about 50 a second, are the rest of the overhead.
With a leaf and half the capacity it filled once more, and was empty after 20 s.

**Rejected.** To suspend each link whose bytes are old: the links are out of phase, and the others refill the queue. To back off as soon as the round trip grows: a slow machine's onset looks the same, and needs the copies then.

**Cost.** At 20% loss a small message's copies are 50 ms apart instead of 25. The links that a slow switch keeps for comparison have only TCP.

**Test.** `SharedQueueTest.QueueDrainsAfterCongestion`, `tests/e2e/relays/test_slow_machine.py`.
