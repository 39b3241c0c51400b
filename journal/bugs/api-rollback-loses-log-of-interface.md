# A rollback did not restore the log of a port that had become an interface

**Found by** an independent tester (a model), as a lead.

**Symptom.** The rollback succeeded, and the port was an ordinary one again, without its log.

**Cause.** Logs were reverted before routers, while the port was still an interface.

**Fix.** They are reverted last.

**Test.** `ARollbackRestoresTheLogOfAPortThatBecameAnInterface`.
