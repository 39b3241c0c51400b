# `import neutron` gave one project's SNAT address to another

**Found by.** An independent tester (a model).

**Symptom.** A router with 64 ports took the lowest free address, which in Neutron belonged to a later project's gateway.

**Cause.** SNAT was enabled project by project, after the ports.

**Fix.** The import has phases, and every project ends one before the next starts. The first creates routers with SNAT, and floating IPs, while no router has a port. The dry run uses the same order.

**Cost.** A project takes up to four transactions. If a repeat enables SNAT on two routers that already have ports, the first can still take the second's address; that is listed as an omission.

**Test.** `test_import_leaves_each_router_its_snat_address`.
