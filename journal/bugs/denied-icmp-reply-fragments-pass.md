# Later fragments of a denied ICMP query's replies passed

**Found by.** An independent tester (a model).

**Symptom.** The responder's switch had lost a query's entry, an edit denied the query, and the rules allowed the reply's
type. The reply's first fragment was dropped, and the others were delivered. If the requester's entry was lost instead,
its errors about allowed replies were dropped, and those about denied ones could pass.

**Cause.** A sender without the query's entry takes the reply for a flow of its own, whose key has no identifier. The
receiver read the identifier from the packet, which a later fragment lacks. It did not look for the query of an error.

**Fix.** The tunnel header of such a fragment has the identifier in place of the source port 0, so the receiver still keeps
no fragment state. The same check covers errors. An error whose sender has no entry is judged in its query's flow, if
the receiver has that. Remembering refused datagrams at the receiver was rejected: a later fragment can arrive first.

**Cost.** Errors about unsolicited replies take the slow path. A receiver of 0.2.0 may create one more entry for such
fragments. From a sender of 0.2.0 they are checked as if their identifier were 0.

**Tests.** `DatagramFragmentTest.ReplyToADeniedQueryStaysBlockedWithoutTheRespondersEntry` and
`ErrorFollowsItsQueryWithoutTheRequestersEntry`.
