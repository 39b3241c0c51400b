# `drops` counts one segment once for each owner of its address (open)

**Found by** an independent tester (a model).

**Symptom.** After `delete-connections`, 100 TCP segments to an address with three owners counted as 300 `no_connection` drops.

**Cause.** If no owner's answer shows the connection, `SendToOtherOwners` sends a copy to up to 16 more owners. Each counts its refusal.

**Fix.** None was tried. Marking the extra copies would still count a drop at the chosen owner when another one delivers its copy.
Sending no copies once every owner has denied having the connection would be exact, except beside a silent owner.

**Test.** `test_a_segment_to_several_owners_counts_as_one_drop`, expected to fail.
