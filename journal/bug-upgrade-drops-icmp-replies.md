# Replies to rare ICMP queries are dropped during the upgrade from 0.2.0 (open)

**Found by** an independent tester (a model).

**Symptom.** Rules allow a query's type one way and its reply's type the other. If only the responder's switch is upgraded, new queries get no reply.
This affects types 15, 17, 37 and 42, and ICMPv6 types 139, 144 and 160. Errors that quote such replies can be dropped in either upgrade order.

**Cause.** `ResolveIcmpPorts` sends the reply under the query's entry, as opened by the destination. Version 0.2.0 parses it as a flow of the reply's type,
and judges that type from the querier to the responder.

**Fix.** None was attempted, for lack of time. The sender would have to know its peer's version, or the tunnel header would need an encoding that
0.2.0 reads as an open and later versions as a reply.

**Test.** `test_an_upgraded_responder_answers_an_extended_echo_request`, expected to fail.
