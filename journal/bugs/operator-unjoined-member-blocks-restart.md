# After `node add etcd` of a member that has not joined, two healthy members of three never form a quorum again (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `operator-unjoined-member-blocks-restart` in tests/open_bugs.

**Class** B (every edit gets 503 until a third machine runs; `node remove` of the new member is impossible meanwhile). **Needs** a new member whose machine is late or broken, directories that were copied since, one member down, and a restart of another.

**Promise** CP14, docs/storage.md: a member with its own disk "starts once a majority of the members are reachable". MB2: a new member votes only once it has caught up.

**Steps** In a deployment, `node add etcd --machine 127.5.0.4`, and never start that machine. Copy the other directories and run `up` there. Kill etcd-2; edits still commit. Kill etcd-1 and start it again.

**Expected** Edits resume, since etcd has three members and two run (`--control`).

**Got** `node start` exits with 0, but etcd-1 does not start etcd. Edits get 503, and `node remove etcd-3` exits with 3, `no member has a leader` (2 of 2 runs).

**Cause** src/control/etcd/peer_survey.cc:127 (`IsMajorityPresent`, used by startup.cc:144 and counter_exchange.cc:38) counts the configuration's four members, not etcd's three voters.

**Fix** Count only voters: by `listed_indexes` if a member runs, and otherwise by a membership that the maintenance process saves in the disk stamp.
