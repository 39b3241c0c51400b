# One owner's unanswered SYN admitted an ICMP error for another

**Found by** an independent tester (a model), as a remainder of [an earlier fix](history-icmp-errors-go-to-wrong-owner.md).

**Symptom.** Once an owner's connection or port was deleted, an error that quoted its payload reached another owner that had sent a SYN on the tuple.

**Cause.** The note of a sent SYN admitted any error on its tuple.

**Fix.** The error must quote that SYN's sequence number.

**Cost.** Without a connection, an error about an earlier SYN with another number is dropped.

**Test.** `test_an_unanswered_syn_admits_no_icmp_error_for_another_owner`.
