# The edit rate of one sequencer thread, and one tenant's effect on the others

## The limit

etcd is not the limit: a probe wrote 10,000 records of 1 KB a second in 200 group commits, with p99 14 ms. Edits execute in
one order on one thread, so 10,000 a second leaves that thread 100 us for each. All runs below shared 32 cores with other
work at load averages of 30 to 200, so they show where the time goes rather than the best rate.

## What was found

1. **A link sends one TLS record, 16 KiB, for each turn of the event loop.** With 16 edits a turn the sequencer produced
   more than that, and the relays fell behind: the mean time to a relay majority was 58 to 186 ms. With 4 edits a turn it
   is 4 to 21 ms under the same overload.
2. **glibc's allocator took over a quarter of the thread** (`malloc` 21%, `free` 8%). jemalloc takes 8%. The end-to-end gain
   was smaller than the machine's noise.
3. **Pipelining at high rates only cost CPU:** 595 writes for each 10,000 edits, 368 of them repeated in the run. Adding
   40 ns a byte to the gap between writes made that 375 and 57, and cut etcd's CPU time by 27%.
4. **A TLS handshake cost the server 4.9 ms,** 63% of it in P-384 key exchange, which the machine's OpenSSL configuration
   ranks first. Any delay made clients open more connections, which delayed everyone on the HTTP thread. With X25519 first
   it costs 0.8 ms.

The profile is now flat: the catalog 44%, the etcd call 10%, the relays' copy of the policy and its broadcast 11%,
forwarding and responses 10%. The highest sustained rate on the shared machine was about 5,900 edits/s. The next step would
be to move the etcd calls and the replicator to a second thread, which is worth at most a third.

## Neighbours

Projects are served in turn by request size, and only 256 KiB of executed edits may wait for etcd, so a backlog stays in the
fair queue where a neighbour overtakes it. What a burst still costs others is larger and slower writes.
`bench/control_plane.py neighbours`, 300 edits/s from 50 projects, load average 40 to 50, three runs:

| Beside | p50 | p99 |
| --- | --- | --- |
| nothing | 9.9, 10.2, 10.8 ms | 26, 24, 32 ms |
| one project at 3,000 edits/s | 15.2, 16.2, 26.7 ms | 66, 42, 81 ms |
| 900 connections that stall in a request | 10.5, 11.0, 15.3 ms | 26, 28, 40 ms |

In the first and third runs the burst itself had p99 above 600 ms, because the controller did not get enough CPU time.
