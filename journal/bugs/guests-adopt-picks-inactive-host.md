# `port adopt` gave a booting VM's device to the host of its inactive binding

**Found by** an independent tester (a model), on a machine with two hosts. The port stayed `DOWN`.

**Cause.** The first switch that knew the name won, and nothing reconsidered that.

**Fix.** A switch says whether the port is bound or only arriving. The adopter prefers the former, and then the newest epoch. If the bound host was down, or the port
moves later, [the device follows](guests-recreated-port-never-adopted.md). A switch that has not answered is skipped until it does, so a paused one costs a second once, not for each device and scan.

**Test.** `test_random_operations`.
