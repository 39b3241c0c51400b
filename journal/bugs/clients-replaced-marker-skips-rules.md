# A list skipped resources when its marker was created again

**Found by** an independent tester (a model).

**Symptom.** The last rule of a page was replaced under its ID before the next page was read. That page was empty, and `export` exited with 0 without another group's 100 deny rules.

**Cause.** A link's marker was an ID, and the list is in the order of creation. The ID then named the newest rule.

**Fix.** A link's marker also has the resource's number. If that has changed, the link gets 404, as for any deleted marker, and `export` and `apply` read again.
A second parameter was rejected: openstacksdk keeps a link's parameters when it sets `marker` itself.

**Cost.** A controller of 0.2.0 answers such a link with 404. A bare ID is still accepted, and still means the resource's present position.

**Test.** `ListingTest.ALinkIsRefusedIfItsMarkerWasCreatedAgain`.
