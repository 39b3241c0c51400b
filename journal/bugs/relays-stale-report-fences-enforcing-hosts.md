# Stale reports made the API call enforcing hosts fenced

**Found by** an independent tester (a model).

**How it showed.** After a partition healed, hosts that had enforced an epoch for seconds were listed as fenced for up to 0.4 s.

**Cause.** The kernel delivered the renewals left in closed connections, and the controller kept whichever report arrived last.

**Fix.** A report has a nonce of its process and a sequence number. The controller ignores an earlier report of the same process, and one of
the previous process while the new one keeps reporting. That also covers the fields of `GET /v1/hosts`.

**Cost.** About 8 bytes for each report. The reports of a 0.2.0 switch have no order.

**Rejected.** Keeping the highest epoch: a wiped switch's epoch really falls, and the other fields would stay wrong.

**Test.** `DelayedReportsReplaceNoNewerOne`.
