# While an owner was disabled, another owner's earlier connection got its segments (open in part)

**Found by** an independent tester (a model), in a review of [the search for a segment's owner](floating-ip-former-owner-unreachable.md). Release 0.4.0 has it too.

**How it showed.** A client reused a 5-tuple for the backup, whose port was then disabled for 3 s. The primary's VM got the data, and reset the connection.

**Cause.** Only enabled owners are asked, so the primary's entry was the only one, although the segment did not have its numbers.

**Fix.** At an address that is a pair or has another owner, a segment is dropped if it has not the entry's sequence number, and acknowledges nothing within 16 MiB of what the VM has sent.

**What remains.** The two VMs' numbers are that close for 1 in 128 connections, and an entry has none after a wipe or migration. Asking disabled owners would cover those that are still bound; it needs a new query of the address index, and was not built.
Requiring an exact number would drop allowed segments after every edit.

**Tests.** `DisabledOwnerTest`, of which the one with similar numbers is expected to fail.
