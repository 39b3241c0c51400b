# A previous owner's keepalive can divert a connection from 0.2.0

**Found by** an independent tester (a model).

**Symptom.** After [a failback](failback-diverts-connection-after-upgrade.md), the server migrated or was wiped, and the previous owner sent a keepalive first. The server's segments then went to that owner.
Both owners' sequence numbers must be within 1 MiB, a chance of about 1 in 2,000.

**Cause,** by reading. Neither restored entry is marked as a previous owner's, so the keepalive leaves a hint. `ChooseHintedPort` follows it before it compares the entries.

**What remained.** No code was tried, and this case has no test of its own.

**Fixed** by [pins](../pins.md), which replaced the mechanism above. A previous owner's segment moves no pin.
