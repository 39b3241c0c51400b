# With several workers, fragments of one flow were reordered

**Found by** an independent tester (a model).

**How it showed.** In bursts of two-fragment datagrams, a second fragment arrived up to 19 datagrams late.

**Cause.** A later fragment takes its lane and its tunnel source port from a table that its first fragment fills. A
reader forwarded small batches itself, without filling it, and a handover lost the table.

**Fix.** The reader classifies those batches too. A successor receives the table, whose hash is now the same in every
process.

**Cost.** A hash for each packet of a batch of under 8, with several workers. A switch that has seen a fragment sends 64
KiB more in a handover.

**Test.** `IoWorkerTest.LaterFragmentTakesTheLaneOfAFirstThatBypassedTheLanes` and
`FlowClassTest.ImportedClassesApplyToLaterFragments`.
