# SNAT refused four kinds of ICMP query

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed, and the cause.** The translation had its own list, with only echo and timestamp. Extended echo, address mask, information and domain name requests were dropped as `no_assignment`.

**Fix.** It uses the parser's list.

**Test.** `SnatUdpTest.EveryIcmpQueryIsTranslated`.
