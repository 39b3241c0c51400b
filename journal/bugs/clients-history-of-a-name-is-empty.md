# `history --resource NAME` printed an empty history

**Found by** an independent tester (a model), as a lead.

**Symptom.** It exited with 0, which reads as "nobody has changed it".

**Cause.** The name was compared with IDs.

**Fix.** The command resolves a name among the project's resources, and fails if none or several have it. A host's ID, which is no UUID, still works.

**Test.** `test_history_takes_a_name_and_refuses_an_unknown_one`.
