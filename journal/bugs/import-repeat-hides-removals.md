# A repeated import did not list what Neutron had removed

**Found by** an independent tester (a model).

**Symptom.** After Neutron had removed a router's interface, a port's QoS policy or host, or a QoS rule, the repeat printed "0 omissions". A new network without a policy got its project's default one.

**Cause.** Those comparisons visited only what the source has.

**Fix.** Each is compared in both directions, and a new network's empty policy is set by an update.

**Wrong guess.** A create with `qos_policy_id: null` does not decline the default, here or in Neutron.

**Test.** `test_repeated_import_lists_what_neutron_has_removed`.
