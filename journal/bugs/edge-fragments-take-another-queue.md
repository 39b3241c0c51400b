# A flow's fragments from the outside could overtake its whole datagrams

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed, and the cause.** A gateway hashed fragments by their addresses, and whole packets with their ports too. The hash selects the host's worker.

**Fix.** A first fragment has its flow's hash, which the worker remembers for the later ones. Only fragments pay for that.

**Test.** `EdgeTest.FragmentsHaveTheFlowHashOfWholeDatagrams`.
