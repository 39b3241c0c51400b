# An import deleted a token that nobody had revoked

**Found by** an independent tester (a model).

**Symptom.** A standby cluster had revoked one token of a project, and edited the project later. The next `restore --other-cluster` deleted a token that the
other cluster had issued between the two.

**Cause.** The merge took the project's last edit for the time of its last revocation.

**Fix.** A project records `revocation_time`. Tokens of earlier versions, which recorded no revocation, keep the stricter rule.

**Cost.** One more field in the project's row.

**Test.** `RestoredCatalogTest.ImportKeepsATokenThatIsNewerThanTheLastRevocation`.
