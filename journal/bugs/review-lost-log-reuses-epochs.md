# After etcd lost the end of its log, edits reused epochs

**Found by.** An independent tester (a model).

**How it showed.** With the relays restarted and etcd rolled back, forced or formed anew, an edit got an epoch that had been acknowledged, and a port
number went to a second project. The relays then refused every switch as diverged. This covers K8.

**Cause.** Every switch knew the lost epochs, and the relays saw that, but no controller was told.

**Fix.** Each relay reports the highest switch position that its own history lacks. The controller writes no record while a relay or a switch is ahead
of it or diverged, and stores that witness in `head`. The compare-and-swap is the proof: a controller that is merely replaced cannot store it. The
stored stop outlasts restarts, and ends when the log has that position again or a restore replaces `head`. If a majority of the relays may have just
started, the first write waits until they have run for 1.2 s.

One case cannot be fixed: every node that has a lost epoch is unreachable when edits resume. The reachable nodes are then in the same state as after a
plain power loss (etcd-member-recovery.md). Edits stop as soon as such a node returns, if the log still reaches back to its epoch.

**Cost.** Up to 1.2 s without edits after a majority of the relays restart together with a controller's takeover, as in every `up` of a stopped
cluster. During a stop, reads get 503 too, because they would miss acknowledged edits. A diverged relay now needs a restore; restarting it no longer
hides the loss. Two fields in the relays' messages and one in `head`, which 0.2.0 ignores.

**Rejected.** A stop in the controller's memory alone: the operator's natural reaction, wiping the stalled switch, would have ended it. Waiting for
every registered switch: one dead host would block edits for ever.

**Test.** `history_loss_test.cc`, and `test_switches_that_are_ahead_of_etcd_stop_edits_until_a_restore`.
