# A connection listing held up its host's lease requests

**Found by** an independent tester (a model).

**How it showed.** Behind a leaf with an uplink of 1 Mbit/s, one listing in three cost a neighbour up to 5 s of packets.

**Cause.** A switch wrote each answer as one message, and the renewals of all of the leaf's switches waited behind it.

**Fix.** Answers of every kind go in fragments under a [link window](../control-link-windows.md), if the relay's query allows that. The leaf passes them on under one window for all its switches; a window for each switch alone would still add up.

**Cost.** A large answer takes a few more round trips on a link's first use.

**Test.** `LinkWindowTest.LargeAnswersOfALeafsSwitchesDelayNoRenewal`.
