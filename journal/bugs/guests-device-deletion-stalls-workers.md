# Deleting Ethernet devices stalled every tenant of the host

**Found by** an independent tester (a model).

**How it showed.** When 40 TAP devices of one project were closed, another project's flow stalled for 0.7 to 1.9 s.

**Cause.** The switch had the last reference to each packet socket, and closing one sleeps for RCU grace periods. That happened on whichever worker released the device last.

**Fix.** A device's queues, and those of a refused offer, are closed by up to 16 temporary threads. One thread would keep a TUN device's name in use for seconds after a burst of deletions.

**Test.** `TunPortsTest.DetachDoesNotWaitForTheCloseOfADevice`.
