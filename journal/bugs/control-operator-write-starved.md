# An operator's write starved behind projects' large writes

**Found by** an independent tester (a model).

**How it showed.** While four projects made large writes, a migration of ports of five projects got 503 after 5 s.

**Cause.** A waiting write holds no lock, so it ran only when all of its projects were idle at the same instant.

**Fix.** An operator's write reserves each lock that it has met, and no large write that needs one starts meanwhile. It meets its locks
one at a time, and nothing tells who will share the lock of a shared group. So after 1 s it reserves all of them.

**Cost.** While an operator's write has waited for over 1 s, other projects' large writes wait until it ends. Small ones never do.

**Rejected.** Reserving everything at the first conflict would let one project's long write delay every other project's bulk creates.

**Test.** `LockReservationTest`.
