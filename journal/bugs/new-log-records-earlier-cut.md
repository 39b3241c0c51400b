# A new flow log recorded a cut for an edit from before it

**Found by** a reviewer (a model), from the code.

**How it showed.** An edit denies an idle connection, and a log for it is created later. The log then had a `cut` with the current time, and with epochs up to its own.

**Cause.** A log that adopts a connection took its state from the entry's stored verdict. Entries are revalidated lazily, so an idle one still said "allowed".

**Fix.** Each project's log knows an epoch at which every selected connection had counters: that of its last finished scan, or its own creation. A connection that is adopted later starts with its verdict in that version of the policy.
If one update brings both the first log and a change of verdicts, the log may have come first, so the cut is still recorded.

**Cost.** One more classification for each stale entry that a log adopts. Not timed.

**Tests.** `FlowLogTest.NewLogRecordsNoCutForAnEarlierEdit`, and for the other side `NewLogRecordsTheCutOfALaterEditInItsUpdate`.
