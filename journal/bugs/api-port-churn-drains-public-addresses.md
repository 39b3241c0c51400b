# Short-lived ports took public addresses for good

**Found by.** An independent tester (a model).

**Symptom.** A router without VMs kept all 13 addresses of the pool.

**Cause.** Released blocks wait 180 s, so the router took more addresses, and nothing released one.

**Fix.** An address that the router added is released with its last block. A requested one never is, nor one that 0.4.0
added, because that release did not record the difference; writing `external_fixed_ips` releases those.

**Rejected.** Giving a quarantined block to the same fixed IP, which may be another VM.

**Cost.** 63 deletions within 180 s still keep one address from other projects for that time.

**Test.** `AddedAddressGoesWithItsLastBlockAndARequestedOneStays` in
`src/control/api/resources/assignment_updates_test.cc`.
