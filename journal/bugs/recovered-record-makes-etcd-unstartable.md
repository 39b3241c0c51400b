# A record copied back from the relays left etcd unable to start

**Found by** an independent tester (a model).

**Symptom.** After a rollback of 300,000 addresses and the loss of two disks, each member's write-ahead log had a record of 15 MB, and no member started again.

**Cause.** A relay returns a record with its parts joined, and the controller wrote it in one request. etcd was told to accept 16 MiB, but before 3.5.5 reads back less than 10 MiB.

**Fix.** The controller splits the record again and uploads the parts as for any large write. Meanwhile it asks for no further copy. etcd accepts only what it can read back.

**Twins.** A write whose upload a full disk had interrupted was joined too if space returned at once; it now gets its 507. A restore wrote a large history row in one request, and now splits it.

**Cost.** None.

**Tests.** In `LargeRecordTest`: `AStoreThatLostTheRecordIsRepairedFromTheRelays`, `AnInterruptedRepairFromTheRelaysIsRepeated` and `AWriteIsRefusedIfSpaceReturnsAfterItsUploadWasInterrupted`.
