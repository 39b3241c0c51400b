# Replies to rare ICMP queries were dropped during the upgrade from 0.2.0

**Found by** an independent tester (a model).

**Symptom.** Rules allow a query's type one way and its reply's type the other. If only the responder's switch is upgraded, new queries get no reply.
This affects types 15, 17, 37 and 42, and ICMPv6 types 139, 144 and 160. Errors that quote such replies can be dropped in either upgrade order.

**Cause.** `ResolveIcmpPorts` sends the reply under the query's entry, as opened by the destination. Version 0.2.0 parses it as a flow of the reply's type,
and judges that type from the querier to the responder.

**Fix.** Only 0.2.0 omits the send time from a tunnel header. A query's entry records that of the last packet that it got. While it is set
and the query is allowed, a reply or an error about one is a flow of its own if the rules allow that, as in 0.2.0.

**Cost.** Each such packet needs a verdict until both switches are upgraded.

**Limits.** Replicas lack the flag, so after a wipe or migration it returns with the next query. A reply whose type no rule allows needs both
switches to be upgraded; 0.2.0 dropped it too.

**Not chosen.** Doing so towards every switch: an edit that denies the reply's type could then drop a reply to an allowed query.

**Test.** `test_an_extended_echo_request_is_answered_throughout_the_upgrade`.
