# An ICMP error from the outside passed with one of the project's own addresses

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed, and the cause.** Only opens were checked, and an error's tuple has the quoted peer's address instead of its own source.

**Fix.** An error whose source is in a port or route of the project is dropped as `spoofed_source`. Other private and link-local sources pass, because routers on the path use them.

**Test.** `FloatingIpTest.IcmpErrorCannotUseAnAddressOfTheTenant`.
