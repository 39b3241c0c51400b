# A guest's multicast datagrams used up its limit for ARP

**Found by** an independent tester (a model).

**How it showed.** With 20,000 multicast datagrams a second, most of the guest's TCP connections failed with `EHOSTUNREACH`.

**Cause.** Every frame that is not forwarded took a token before it was classified.

**Fix.** Only ARP, neighbor discovery and DHCP take one. No other frame gets an answer.

**Cost.** Each other frame is parsed once more before its drop.

**Test.** `EthernetPortTest.MulticastDatagramsTakeNoToken`.
