# `protocol=udp` missed a rule that was created with `17`

**Found by** an independent tester (a model).

**How it showed.** A filtered list omitted the rule.

**Cause.** A rule shows its protocol as entered, and the filter compared that text.

**Fix.** The filter compares protocol numbers, as a create would read them.

**Cost.** None.

**Test.** `CatalogTest.AProtocolFilterMatchesEverySpelling`.
