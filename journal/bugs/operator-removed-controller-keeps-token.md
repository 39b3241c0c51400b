# A machine kept the operator's token after its controller was removed

**Found by** an independent tester (a model).

**Symptom.** The valid token stayed in `machines/NAME`, and so in every later copy of it.

**Cause.** Provisioning only wrote secrets. The same held for the Keystone login, and for the tunnel key after the last switch.

**Fix.** `RemoveUnusedSecrets` deletes those of the roles that a machine lacks: in the operator's directory, and at the machine's own `up`, because a copy deletes nothing. The runbook names the token among the secrets to rotate.

**Test.** `test_a_machine_loses_the_secrets_of_its_removed_controller`.
