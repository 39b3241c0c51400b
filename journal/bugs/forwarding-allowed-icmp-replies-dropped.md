# ICMP replies that a rule allows by type were dropped

**Found by.** An independent tester (a model).

**Symptom.** The unicast answer to a query of an anycast address was dropped although a rule allowed its type. It passed
in 0.2.0.

**Cause.** Seven more reply types had been paired with their queries, and a reply never opens a flow.

**Fix.** Such a reply without a query's entry is a flow of its own if the rules allow its type. The receiver sees that
from the header's orientation, as 0.2.0 sends it too. `trace` uses the same function.

**Cost.** A verdict for each such packet, and a flag test for each inbound packet.

**Not covered.** An ICMP error that quotes such a reply, which was [fixed later](icmp-error-about-reply-dropped.md).

**Test.** `DatagramTest.IcmpReplyWithoutAQueryFollowsTheRuleForItsType`.
