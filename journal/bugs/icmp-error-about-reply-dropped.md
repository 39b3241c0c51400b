# An ICMP error about an unsolicited reply was dropped

**Found by.** The developer (a model), as a remainder of [an earlier fix](forwarding-allowed-icmp-replies-dropped.md).

**Symptom.** A rule allowed an ICMP reply by its type, and the error that quoted it was dropped. So was an error about
the reply to a node information query with code 1 or 2.

**Cause.** An error was always looked up under the tuple of a query, with code 0.

**Fix.** The sender resolves the flow of such an error as it does the reply's. The receiver sees an unsolicited flow in
the header's orientation, and reads the query's code from the header's inferred ports.

**Cost.** None for other packets.

**Tests.** `test_an_icmp_error_about_an_unsolicited_reply_is_delivered`, `IcmpQueryTest.ErrorAboutAReplyFollowsItsQuery`
and `ErrorAboutAnUnsolicitedReplyFollowsThatReply`.
