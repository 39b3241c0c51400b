# `import neutron` skipped resources under the default quotas

**Found by.** An independent tester (a model).

**Symptom.** Two of 52 floating IPs were refused at the limit of 50, and the same transaction then set it to 100.

**Cause.** Quotas were set only at the end.

**Fix.** The import first raises each limit that is too low to what the project will have. Neutron's quotas still come last.

**Rejected.** Lifting the limits to -1 meanwhile: an interrupted import would leave them so.

**Test.** `test_import_raises_a_quota_that_is_too_low`.
