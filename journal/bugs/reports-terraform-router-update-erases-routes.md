# Changing a router's description in Terraform erased its routes

**Found by.** An independent tester (a model).

**Symptom.** The routes were gone, and the next plan was empty.

**Cause.** Provider 1.x sends `"routes": null` with each update, which the API read as `[]`, as Neutron does.

**Fix.** From gophercloud, null means unchanged. It sends `[]` to remove the last route.

**Rejected.** The same for every client: Neutron's own client clears the routes with null.

**Test.** `TerraformsNullLeavesTheRoutesAlone` in `src/control/api/resources/assignment_updates_test.cc`.
