# A write that got a 409 took effect later

**Found by** an independent tester (a model).

**How it showed.** After 2 s of loss between two controllers, a keyed rule creation got 409 as a duplicate. The client deleted the rule, and
the kernel then delivered the first copy of the creation, which restored the rule.

**Cause.** Only a success was stored under its key, so a refusal said nothing about the request's other copies.

**Fix.** A keyed write's refusal is stored too, by an epoch without deltas or history, and is answered once that has committed. Its tag
covers the key, the request and `If-Match`, so a corrected request may still use the key, and a 0.2.0 controller never reads the row.
The twins take the same path: the 200 of a repeated host registration, and a relay set that the log refuses. A 401 and a 429
cannot be stored, so the router and the CLI report an unknown outcome if another copy may exist.

A key lasts at least a minute. So a controller that resumes after a longer pause closes the connections whose `io_timeout` has passed
before it reads their requests, and its router starts no attempt after the deadline.

**Cost.** A refused keyed write takes an epoch and a row, within the same rate and retention limits as a write, and gets 507 while etcd is
full. The same request needs a new key once its cause is gone. Each keyed write hashes and looks up one more tag.

**Rejected.** Fencing the replaced link covers only the copies that a standby makes, not those of a client or a load balancer. Answering 503
after every unknown attempt leaves a client no way ever to learn the outcome.

**Test.** `IdempotencyTest.ALateCopyOfARefusedWriteIsRefusedToo` and the three after it;
`TransportTest.HttpServerDropsARequestThatWaitedThroughALongPause`.
