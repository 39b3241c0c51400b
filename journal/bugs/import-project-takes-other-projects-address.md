# `import neutron --project` gave a router another project's address

**Found by** an independent tester (a model).

**Symptom.** Project A had over 63 ports behind SNAT. Its router took the lowest free address, which was B's in Neutron, with no omission.

**Cause.** The first phase reserves every imported project's addresses, and `--project` imports only one.

**Fix.** `SnatAddressChooser` lists the external network's ports of all projects in Neutron, and gives the router enough addresses that neither cloud uses, also on a repeat. If it cannot, that is an omission.

**Rejected.** Placeholders for the other projects' addresses, which would create those projects, and stay after an interruption.

**Limit.** A project's own later requests still allocate from the pools. While both clouds allocate, their pools must not overlap.

**Test.** `test_import_of_one_project_takes_no_address_of_another`.
