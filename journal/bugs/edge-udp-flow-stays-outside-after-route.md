# A UDP flow kept leaving the cluster after its subnet was attached

**Found by.** An independent tester (a model).

**Symptom.** The VM with the destination got 0 of 20 datagrams, and the outside all of them.

**Cause.** The flow's pin kept it outside, and its verdict never asked again where the destination is.

**Fix.** The external verdict of any protocol but TCP is `no_router` once the peer is private, so hosts, gateways and
dry runs agree. The next datagram then goes to the private receiver. The blocked entry stays.

**Rejected.** Deleting the entry: the peer could reopen the flow in reverse when the route goes. Moving only unanswered
flows: a resolver outside that answers would keep the leak.

**Cost.** A route lookup in each verdict of an external flow other than TCP. Established packets use the cached verdict.

**Test.** `ExternalRoutesUdpTest` in `src/switch/pipeline/external_routes_test.cc`.
