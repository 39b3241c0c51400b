# A deleted connection's segments left a paused gateway after a complete deletion

**Found by** an independent tester (a model). Release 0.4.0 has it too.

**How it showed.** Outbound segments waited at a paused gateway, `delete-connections` reported success, and 3 s later the server got all 50.

**Cause.** A deletion asked only the hosts, because gateways keep no entries. But they keep packets.

**Fix.** After the hosts have deleted, every gateway that holds the project must answer a query. One that does not makes the deletion incomplete, as a paused host does.
A gateway that answers is forwarding, so what remains is its ordinary queueing.

**Cost.** One more round trip for a project with a public address. While one of the gateways is down, its deletions take 2.5 s longer and exit with 3.

**Test.** `test_a_deletion_is_incomplete_while_segments_may_wait_at_a_gateway`.
