# After a restart, complete datagrams evicted one in progress

**Found by** an independent tester (a model).

**Symptom.** A port completed 127 fragmented datagrams while another was in progress, and its switch was restarted. The next one evicted that datagram,
whose last fragment was dropped.

**Cause.** The handover omitted how much of each datagram had arrived, so all seemed incomplete, and the oldest was evicted.

**Fix.** The handover has both sizes, in optional fields.

**Cost.** Up to 14 bytes for each datagram.

**Test.** `test_a_restart_keeps_a_datagram_in_progress_among_complete_ones`.
