# An idle connection without its initiator's entry was not listed

**Found by** the fix of [an earlier bug](switch-one-ended-flow-misreported.md), as its remainder.

**How it showed.** After a wipe, or a deletion that missed one host, `connections` and dry runs omitted a working connection.

**Cause.** The responder's host reports such a connection, but learned of the loss only from the next packet.

**Fix.** A scan asks the initiator's switch about each responder's entry that matches, and goes on meanwhile, with up to
about 4,096 queries outstanding. It reports those that the other end does not list.

**Cost.** A query and an answer of 73 bytes for each matching connection, and a second verdict in a dry run. A silent peer
delays a listing by 0.5 s.

**Limits.** Without an answer (a partition, or 0.2.0), and once a scan has waited 1.5 s in all, the last packet decides as before,
and [the result says so](listing-undercounts-without-warning.md).

**Not chosen.** Telling the responder at the loss: a wiped switch does not know its peers. Comparing digests in the
controller: they never agree while connections come and go.

**Test.** `test_an_idle_connection_without_its_initiators_entry_is_listed`.
