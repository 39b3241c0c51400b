# A second port took a live device's routes

**Found by** an independent tester (a model). Attaching a second port cut a connection of a device that 0.2.0 had attached, or whose alias the VM had replaced.

**Cause.** A device without the alias counted as stale, although it had a carrier. A demoted device that was attached again also stayed behind a newer device's kernel route.

**Fix.** A device with a carrier and no alias is live, unless it has the new port's address. Its routes get today's metric, so it precedes newer devices. Attaching a device
again deletes the competing kernel routes of newer ones, which leaves the order to the metrics.

**Cost.** The API cannot be asked about a port without its ID. A device without the alias therefore keeps its routes after its port's deletion, until it is deleted or its holder ends.

**Tests.** `test_live_device_without_its_alias_keeps_its_routes` and `test_demoted_device_regains_its_routes`.
