# `import neutron` could not import one project

**Found by.** An independent tester (a model).

**Symptom.** It advised a member's credentials, for which Neutron refuses the list of quotas.

**Cause.** The advice had never been run.

**Fix.** `--project` filters what an admin's credentials read.

**Rejected.** Tolerating the 403: Neutron hides `binding:host_id` from members, so every port would be unbound without an omission.

**Test.** Each test that uses `NeutronImport`.
