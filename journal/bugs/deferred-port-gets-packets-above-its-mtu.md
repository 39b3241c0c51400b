# A new port of a large tenant got routed replies above its network's MTU

**Found by** an independent tester (a model), from the code.

**How it showed.** In a unit test, a new port opened a connection across a router before the other host had heard of it. A reply above the port's MTU was delivered whole, instead of being refused or fragmented.

**Cause.** A relay defers a large tenant's new ports, and the router's check was skipped for an unknown port.

**Fix.** A packet above the smallest MTU waits for up to 250 ms while its switch asks for the port, as a first packet to it does. A host that is cut off cannot learn the MTU, and still sends it as it is.

**Test.** `RouterHopTest.SmallerMtuOfAPortThatTheRelayHasDeferredIsReported`.
