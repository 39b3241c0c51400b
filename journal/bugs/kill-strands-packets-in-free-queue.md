# A kill after a change of steering left packets in a queue that nobody read

**Found by** an independent tester (a model), from the code.

**How it showed.** In a unit test, a tenant got a free queue, and the process ended before it had told its keeper. The successor did not read the tenant's packet. It would have delivered it when another tenant got that queue, at any later time.

**Cause.** The kernel keeps the steering program, which was newer than the keeper's list of queues.

**Fix.** The successor first attaches the program for that list. Each free queue that then has packets is read like the default queue, before the tenants' own.

**Cost.** Such a queue is never given to a tenant again.

**Test.** `TunnelGroupTest.PacketInAQueueThatWasExportedAsFreeIsRead`.
