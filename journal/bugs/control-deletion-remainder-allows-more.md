# A partly deleted group allowed what the whole group denied

**Found by** an independent tester (a model).

**How it showed.** A port joined a group of 10,000 deny rules between two steps of its deletion. The deletion stopped, and the port kept a
blocklist without 4,099 of its rules.

**Cause.** Deleting the deny rules last protects only against the group's own allow rules.

**Fix.** A partly deleted group, network or project is marked. Any write that would change it, refer to it or create a resource in it
gets 409 `DeletionInProgress`. It had no users when its deletion began, so its remainder decides no packet.

**Cost.** An interrupted deletion must be repeated or rolled back before the resource can be used. A 0.2.0 controller keeps the mark, but
does not enforce it.

**Test.** `LargeDeletionTest.NoPortJoinsAPartlyDeletedGroup`.
