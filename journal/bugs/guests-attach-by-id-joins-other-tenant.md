# `port attach ID` could put a VM into another tenant's network

**Found by** an independent tester (a model).

**Symptom.** Tenant B named its port after the ID of tenant A's port. While A's port was unbound, `port attach ID` exited with 0 and attached B's port.

**Cause.** A lookup by ID that found nothing was repeated as a lookup by name. The CLI's `Resolve` (`port migrate`, `project delete`, `--project`) and the
inspection calls did the same, so the operator's `port migrate DELETED_ID` moved another tenant's port.

**Fix.** The argument's syntax alone decides whether it is an ID or a name (`control/api/store/resource_ids.h`). The attachment has the port's and
the project's ID, and `port attach` prints the project. Refusing such names instead would not have covered stored ones, and Neutron accepts them.

**Cost.** A resource whose name has the syntax of an ID must be given by its ID. Policy files are unchanged: they name only one project's groups and the operator's.

**Test.** `tests/e2e/test_name_resolution.py`.
