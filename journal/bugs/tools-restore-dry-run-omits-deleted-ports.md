# `restore --dry-run` did not list the deleted ports that return

**Found by** an independent tester (a model).

**Symptom.** A deleted port returned without a word.

**Cause.** The comparison visited only the live ports.

**Fix.** It visits both sides. It also lists changed hosts and a changed `udp_address`, and no longer cuts a list at 20 names.

**Cost.** None.

**Test.** `RestoredCatalogTest.NotesListDeletedPortsThatReturn`.
