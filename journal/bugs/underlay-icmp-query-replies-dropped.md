# Replies to most ICMP queries were dropped

**Found by** an independent tester (a model).

**How it showed.** Replies to extended echo, node information and address mask requests got `policy_denied`.

**Cause.** Only echo and timestamp were paired with their replies. Any other reply was a new connection.

**Fix.** Those three are paired too, and the information, domain name and home agent queries. The code of an extended
echo or node information reply is a status, so it is no part of the key. A node information query has three codes, which
rules may tell apart: the replying VM's switch takes the code from its entry and sends it in the header, as it does a
later fragment's ports.

**Cost.** One comparison for each outbound packet. Between a switch of 0.2.0 and a newer one, these replies may be
dropped even if a rule allows their type.

**Test.** `DatagramTest.ReplyToEveryIcmpQueryFollowsItsVerdict`.
