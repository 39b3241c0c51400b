# `node remove` printed the API's raw JSON

**Found by** an independent tester (a model).

**Symptom.** The refusal for a host with ports had the whole response body.

**Cause.** The cluster commands did not parse errors.

**Fix.** They print the error's message.

**Test.** `test_a_refused_removal_prints_the_message_of_the_api`.
