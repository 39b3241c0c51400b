# A record that etcd refused stopped all edits

**Found by** an independent tester (a model), in a review of the hang after a restore's quarantine.

**How it showed.** The controller wrote one record for all of a large project's assignments. etcd answered "request is too large", and no edit committed again. Each successor wrote the same record.

**Cause.** Only API requests were limited in size, or split into parts. The store took every error for an unknown outcome, so the write was repeated for ever, with all later ones behind it.

**Fix.** `ReplicatedLog::Append` undoes and logs a record of over 7 MiB after compression, whoever wrote it. If etcd still refuses a write for its size, the write is not repeated: once its predecessors are proved,
the controller undoes the unwritten epochs and stays active. Their requests end as at a demotion, and the next write's comparison shows whether a member with a higher limit took it. `restore` fails with that cause.

**Rejected.** To split any large record into parts inside the log: a checkpoint and an upload would each wait for the other, and every internal writer is meant to work in slices anyway.
A limit before compression, which would refuse records that etcd accepts.

**Cost.** One size computation for each record. A writer whose record is refused makes no progress, and says so in the log.

**Test.** `LargeRecordTest.ARecordThatEtcdWouldRefuseIsNotAppended`, `LargeRecordTest.AWriteThatEtcdRefusesIsUndoneAndNotRepeated`.
