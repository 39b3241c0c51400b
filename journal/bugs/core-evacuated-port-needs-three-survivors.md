# An evacuated port accepts no TCP connection while only two of five hosts run (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `core-evacuated-port-needs-three-survivors` in tests/open_bugs.

**Class** B. **Needs** a small cluster that has lost over half of its hosts. docs/connections.md ("While a holder is silent") gives this minimum for delisting; the failure table and placements.md, "Deferral", do not.

**Promise** ZN4: "A port leaves a dead host, and more of its holders are dead: TCP works after 2 s".

**Trigger** Five hosts. Kill host-0 and two of its holders, and migrate its port to a survivor.

**Expected** New SYNs arrive, as with `--control` (six hosts, the same three failures). **Got** None in 23 s (`restore_timeout`).

**Cause** src/switch/replica/holder_planner.cc:149: `NeedsDeferral` requires `GetMinHolderCount()` other holders, which is 2 from five hosts on, although a deferral keeps the silent holder's replica.

**Fix to try** Defer with one other holder. That is enough for CN10's single wipe.

**Twins** (one run each) With one survivor, no connection opens at all: 2 hosts with 1 dead (`holder_timeout`) and 3 with 2 dead (`restore_timeout`), against ZN3's unqualified row. 6 hosts with 4 dead behave as above.
