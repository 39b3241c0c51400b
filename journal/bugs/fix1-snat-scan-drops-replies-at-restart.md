# A restart can drop SNAT replies that wait for the index of a very large table (open)

**Found by** an independent tester (a model), in the fix of [limits-snat-index-scan-freezes-switch](limits-snat-index-scan-freezes-switch.md).

**Symptom.** With 900,000 flows and 26 MB/s on a recent one, three of four restarts lost 151 to 3,473 replies as `queue_full`, on a busy machine. 0.4.0 lost none.

**Cause.** The replies wait in the port's hold queue of 8 MiB until the sliced scan reaches their entry, after 0.35 to 1 s. Before, they waited in the socket.

**Why the fix stays.** The old scan stopped every tenant of the host for that time.

**Considered.** A direct search for each waiting flow takes about 6 ms, so it helps with a few flows and doubles the wait of many.

**To try.** Build the index in the new process before it takes over, beside the table's prepared index.
