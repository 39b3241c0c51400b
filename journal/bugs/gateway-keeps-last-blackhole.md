# The last public subnet's blackhole route stayed in the external namespace

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed, and the cause.** A heartbeat without prefixes meant only that the routes are withdrawn, which keeps the blackholes.

**Fix.** The heartbeat says when the cluster has no public prefix.

**Test.** `test_the_last_public_subnet_leaves_no_route`.
