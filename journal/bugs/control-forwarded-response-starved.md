# One project's reads starved another's response

**Found by** an independent tester (a model).

**How it showed.** While a project read a 0.9 MB group through a standby, another project's larger response never arrived.

**Cause.** The link sent the body with the fewest unsent bytes first, whatever its project or age.

**Fix.** Projects take turns, one chunk each, and a project's own bodies go in order. That holds for requests too: the standby finds the
project in its own catalog, and all unknown tokens share one turn.

**Cost.** A standby looks up the token of each request. A project's body of over 64 KiB waits for its own earlier ones.

**Test.** `BodyTransfersTest`.
