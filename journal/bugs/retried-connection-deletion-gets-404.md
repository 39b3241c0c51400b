# The retry of a deletion of connections got 404 after it had taken effect

**Found by** an independent tester (a model), as a lead.

**Symptom.** A failover interrupted `DELETE /v1/connections?rule=ID` or `?port=ID` after a switch had deleted connections. The rule or port was then
deleted, and the retry with the same key got 404, which means that nothing changed. A first attempt that had stored its response was replayed correctly.

**Cause.** Each attempt resolved the filter's names again, and nothing recorded that an earlier one had begun.

**Fix.** Before any switch is asked, the resolved query is stored as the response under a second key, which is derived from the first. Every later attempt runs that query.

**Cost.** A deletion takes one more epoch and one more stored key. While etcd is full it still deletes without that record.

**Test.** `test_interrupted_deletion_is_completed_after_its_resource_is_deleted`.
