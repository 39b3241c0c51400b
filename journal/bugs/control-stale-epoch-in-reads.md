# `GET /v1/hosts` and `/v1/status` returned epoch 0

**Found by** an independent tester (a model).

**How it showed.** Just after the controllers and relays restarted, both reads showed epoch 0 although edits had been acknowledged.

**Cause.** They were rendered before a majority of the relays had reported, and only held until the commit.

**Fix.** After a takeover, the sequencer runs no extension's read until it has seen one commit.

**Cost.** The first such read after a takeover takes one more commit.

**Test.** `ExtensionTest.AReadAfterAPowerLossSeesEveryAcknowledgedEpoch`.
