# A router's second SNAT address kept Terraform's plan from becoming empty

**Found by.** An independent tester (a model).

**Symptom.** From the 64th port on, each plan removed the second address, and no apply did.

**Cause.** The router appended to the list that the client had written.

**Fix.** A written list stays as written. Further addresses are in `additional_snat_addresses`, and repeating the list
keeps them. The `public_address` quota can forbid them.

**Rejected.** Refusing the 64th port of a router with a chosen address. `import neutron` chooses every router's address,
so each imported project would be limited to 63 VMs, as would programs that work with 0.4.0.

**Test.** `AddressListStaysAsWrittenAndRepeatingItEndsNoConnection` in
`src/control/api/resources/assignment_updates_test.cc`.
