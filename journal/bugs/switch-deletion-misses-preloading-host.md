# A deletion missed a port whose new host was loading its tenant

**Found by** an independent tester (a model).

**Symptom.** `delete-connections` succeeded just after a migration. The new host then restored the port's entries, and the
connection flowed on.

**Cause.** The host had applied the binding's epoch, but not the tenant's policy. The scan skipped the port, and the port did not
count as restoring.

**Fix.** `QueryService::IsRestoring` reads the host's placements, which exist from the binding on. A query waits up to 2 s while
one of its tenant's lacks its policy or its entries, and is then marked incomplete. Other tenants' queries do not wait.

**Cost.** Such a query takes up to 2 s longer.

**Test.** `QueryServiceTest.OnlyTheTenantThatIsLoadingGetsAnIncompleteAnswer`.
