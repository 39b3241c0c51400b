# Changing a router's `external_fixed_ips` kept the old address in use

**Found by.** An independent tester (a model).

**Symptom.** The update got 200 with both addresses, and connections left from the old one.

**Cause.** The list was only ever added to.

**Fix.** A list replaces the requested addresses, and their blocks move. Addresses that the router added go too if a new
list leaves their subnet.

**Test.** `AddressListReplacesTheRoutersAddress` in `src/control/api/resources/assignment_updates_test.cc`.
