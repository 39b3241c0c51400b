# `"fixed_ips": null` removed a port's addresses

**Found by** an independent tester (a model).

**Symptom.** The update got 200, and the port's connections stopped. Neutron answers 400. A tag with a slash or comma got 400, where Neutron accepts it.

**Cause.** `FieldReader` read `null` as an empty or absent value for every field.

**Fix.** It refuses `null` unless the caller asks for a nullable field. The fields were compared with neutron-lib's API definitions and validators (0798dc5c), and with Neutron's extensions for tags and security groups.
Twins that lost data: `allocation_pools`, `name`, `description`, `device_id` and `device_owner`.

**Not changed.** These lose nothing, and stay accepted although Neutron refuses them: a repeated tag, `null` for `tags` or `project_id` in a create, and `null` for an address pair's `mac_address`.

**Tests.** In `PortTest`: `NullIsAcceptedOnlyWhereNeutronAcceptsIt` and `ATagMayContainAnyCharacter`.
