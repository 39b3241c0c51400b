# `flows --epoch` was partial without a warning while cuts waited for the rate limit

**Found by** an independent tester (a model).

**Symptom.** 3 s after an edit had cut 1,000 connections, it showed 610, with no omission.

**Cause.** Nothing told a search that the scan which follows an edit was still running.

**Fix.** Each project's account counts its running scans. A search for an epoch waits until the switch has applied it, and up to 1 s for the scans;
then the answer names the host. Other searches name it only while the rate limit defers a scan.

**Tests.** `test_search_for_an_edit_names_a_host_whose_cuts_are_deferred`.
