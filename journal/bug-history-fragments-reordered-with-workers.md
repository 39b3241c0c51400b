# With several workers, fragments of one flow were reordered

**Found by** an independent tester (a model).

**How it showed.** In bursts of two-fragment datagrams, a second fragment arrived up to 19 datagrams late.

**Cause.** A later fragment takes its lane from a table that its first fragment fills. A reader forwarded small batches
itself, without filling it.

**Fix.** The reader classifies those batches too.

**Cost.** A hash for each packet of a batch of under 8, with several workers.

**Test.** `IoWorkerTest.LaterFragmentTakesTheLaneOfAFirstThatBypassedTheLanes`.
