# A planned restart of a controller failed Terraform

**Found by** an independent tester (a model).

**Symptom.** `tofu apply` behind HAProxy failed with EOF in 4 of 8 runs of `node restart`.

**Cause.** A stopping controller closed every connection that was between two requests, although the next could be on its way. Clients do not repeat a POST.

**Fix.** It closes such a connection only after 1 s of idleness. A request within that time is answered, with `Connection: close`.

**Cost.** A stop takes up to 1 s longer. A request that crosses the close of a longer idle connection still fails: HTTP/1.1 has no way to announce it.

**Test.** `test_a_stopping_controller_answers_the_next_request_of_a_busy_connection`.
