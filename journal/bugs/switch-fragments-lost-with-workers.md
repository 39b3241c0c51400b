# Fragments of allowed datagrams were dropped

**Found by** an independent tester (a model).

**How it showed.** With four workers, about 25 of 60,000 fragments got `fragment_timeout`, although the VM had one
datagram in progress at a time.

**Cause.** The tracker kept the last 128 first fragments, complete or not. Other lanes evicted a datagram whose lane was
waiting.

**Fix.** The tracker counts each datagram's bytes, and evicts a complete or expired datagram first. Duplicates can only
make one look complete early, which changes nothing but that order.

**Cost.** A search of at most 128 records for each first fragment; it usually ends at the first.

**Test.** `DatagramTest.CompleteDatagramsDoNotEvictOneInProgress`.
