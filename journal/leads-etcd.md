# Suspicions about etcd, the store and the log

Independent testers (models) noted these by reading.

| Suspicion | Verdict | Evidence |
| --- | --- | --- |
| If commits take over 0.9 s, no write is ever confirmed. | Real, fixed. | bugs/core-slow-commit-is-never-confirmed.md |
| A member raises no space alarm while another's is active. | Real, fixed. | `test_each_member_without_disk_space_raises_its_own_alarm` failed on 0.2.0 in one run of two. |
| Readers try no other member after a checksum error. | Real, fixed. | bugs/tools-one-damaged-member-loses-edits.md |
| A switch that cannot apply a snapshot retries without end. | Real, fixed. | bugs/review-forced-recovery-crosses-tenants.md |
| A diverged switch is accepted once the relays' log no longer reaches its epoch. | Fixed wherever the loss can be detected. | After a forced start or any witness's report the log no longer grows, so it is not trimmed. What remains needs a rollback that no member can detect, restarted relays, and every switch with a lost epoch unreachable until the log has passed it. No node then has the hash to compare. That is outside P1's assumption. |
| X3: etcd closes a connection that is pinged every 2 s. | Not real. | etcd 3.4.23 answered ten pings, 2 s apart, during one silent call. With TLS, Go's HTTP server serves gRPC, and has no ping policy (etcd-member-recovery.md). |
| K26: etcd panics after a defragmentation during a snapshot, or a rollback of under a second. | Real, in etcd itself. | The panic keeps a wrong database from serving, and loses nothing. The member rejoins at its next start, which systemd makes. That now works also when all members start together, and `up` makes that start too. [So do the other commands](bugs/etcd-panic-leaves-member-stopped.md). |
| K28: edits stop in cases that the failure table omits. | Real, and necessary. | Without a quorum, or without the history that a retry needs, an answer could be wrong. The table now lists these cases. A checkpoint that is damaged on only one member no longer stops anything. |
| A full etcd gets no trimming. | Real, fixed. | bugs/full-etcd-keeps-replaced-log.md |
| Wiping one of the only two members that have bootstrapped stops etcd for good. | Real before they serve, and fixed. | bugs/wipe-during-bootstrap-strands-member.md. Once they have served, it is the loss of two disks of three. In two runs each, etcd recovered by itself if every relay had got its first lease, and otherwise refused with `acknowledged edits may be lost`. The documented forced start then made every member healthy. If no controller had run, there is nothing to back up and restore: a new bootstrap on empty disks worked. |
