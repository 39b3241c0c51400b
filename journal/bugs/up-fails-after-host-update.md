# `up` started no switch after a host's `machine` had changed

**Found by** an independent tester (a model).

**Symptom.** After `PUT /v1/hosts/HOST_ID` with another `machine`, every `up` failed with 409 before it started the switches.

**Cause.** `up` registers each host again, and sent the `machine` of the cluster directory.

**Fix.** It sends `machine` only for a new host. Another `tunnel_address` is still refused, because the switch would not receive there.

**Cost.** One more list of the hosts.

**Test.** `test_up_keeps_a_machine_that_the_operator_has_changed`.
