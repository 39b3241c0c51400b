# A relay with a slow controller link discards deletions of connections

**Found by** an independent tester (a model).

**Symptom.** The link from the controller to one relay had a delay of 150 or 300 ms, and another project made 50 edits a second. `delete-connections` exited with 3,
"host-0 (no answer)", and the connection kept flowing. At 300 ms, 5 of 6 attempts failed, although `status` reported no problem. At 1 s the switch leaves that relay, and the deletion works.

**Cause.** A deletion's `fencing_epoch` is the controller's head. A relay whose own head is higher discards the query as a replaced controller's. But the gap filler fetches
the same controller's later records from the other relays within about 110 ms, so nearly every copy of the query arrives behind the head.

**Fix.** Each log record counts the directly preceding records from the same active period of its controller. A relay drops the query only if the sender's head is below the first of
them. A sender that has that record is its writer or a successor, so a replaced controller is still fenced. The count is in the log, because a relay that gets
its records from other relays would miss an announcement of the takeover. A record of 0.3.0 has the count 0, which gives the old rule.

**Cost.** Up to 6 bytes in a record.

**Tests.** `test_a_deletion_passes_a_relay_with_a_slow_controller_link` and `AFencedQueryPassesLaterRecordsOfItsOwnController`.
