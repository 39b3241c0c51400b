# Two checks had become weaker

**Found by** a review of the previous fixes (a model), and by the simulator (`workers` seed 120006475, `recovery` 200002614).

**How it showed.** Where neither owner's connection was surely newer, the oracle read the sender's `kPreviousOwner` mark, so
a wrong mark excused itself. It also ignored an owner whose flow only that owner retained, and so demanded the product's bug: a
new flow to the preferred owner. Separately, a8eb07d replaced a test's bound on CPU time with a count of sleeps, which a loop
that mostly spins passes.

**Fix.** The oracle no longer reads the mark. The newer connection follows from the packets that VMs sent and received, and the
packet must reach that owner. Two rules shrink the doubtful cases. A delivered packet cannot be held any more, so it leaves
20 ms of doubt, not 2 s. And a restore or a lost entry leaves none for datagrams, if both owners' switches had to answer.
In the remaining cases, a packet is required if both connections must work.

In 15,000 seeds, 1,072 packets with two candidates had to reach one certain owner, 118 had to reach either, and 145 were not
required. None failed. Random runs rarely have two candidates, so the scripted tests matter more.

One condition is new: a packet that may wait for the owners' answers is judged over 400 ms, like other packets that wait.

The loop's test has its CPU bound again, and keeps the count of sleeps for loaded machines.

**Test.** `ScenarioTest.WipedEndRepliesOnlyToTheOwnerThatOpenedTheFlow`;
`test_switch_without_descriptors_does_not_spin_on_a_successor`.
