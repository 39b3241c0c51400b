# All but the last value of a repeated parameter were ignored

**Found by** an independent tester (a model).

**Symptom.** `DELETE /v1/connections?l4_port=22&l4_port=443` succeeded, and the connection to port 22 flowed on.

**Cause.** `Call::FindParameter` returned the last value.

**Fix.** It answers 400 if the values differ, for every parameter that takes one value. Neutron's list filters, whose repeats are
alternatives, do not use it.

**Cost.** A client that sent two different values of such a parameter, such as `limit`, now gets 400.

**Test.** `test_repeated_parameter_is_refused` in `tests/e2e/test_query_completeness.py`.
