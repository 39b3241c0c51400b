# The loss of many devices took several seconds to show

**Found by** a developer (a model), with a new unit test.

**How it showed.** One second after 300 ports of a host had lost their devices, about a third were still reported as active. The manual says that a loss shows within about 1 s.

**Cause.** Each report polled a fifth of the ports that were still active, so the rate fell with every loss that it found.

**Fix.** The fifth is of all the host's ports.

**Test.** `PortMonitorTest.FindsEveryLostDeviceWithinASecond`.
