# Suspected faults in forwarding

Independent testers and a reviewer (models) noted these without a reproduction. Each was reproduced and fixed, or has the
argument below.

## Fixed

| Suspicion | Cause and fix | Test |
| --- | --- | --- |
| The simulator's `workers` seed 91016622 loses a repeated SYN-ACK. | In a simultaneous open on a tuple with a responder's entry, the first SYN-ACK cleared the sent SYN's note before the open was marked as simultaneous. It now marks it first. | `TcpTest.SimultaneousOpenOnAUsedTuplePassesARepeatedSynAck` |
| An abort after a keepalive probe holds its entry for 3 hours. | The probe moved the VM's next sequence number back by one. It is now ignored. | `TcpTest.ResetAfterAKeepaliveProbeFreesBothEntries` |
| A FIN in a fragmented segment leaves its entries for 5 days. | Its end came from the first fragment, so the VM's next number made it look stray. That number, if within 64 KiB, now becomes the end. The receiver's entry closes. The sender's gets the 3 hours of an unconfirmed close if the acknowledgement came before that number. | `TcpTest.FinOfAFragmentedSegmentClosesBothEntries` |
| A kill before the cache's write leaves the table ahead of the policy. | [Its own entry](bugs/review-cut-off-restart-forwards-nothing.md). | |
| After a restore, the other uses of a decoded binding are wrong too. | All use one codec now ([entry](bugs/review-restore-stalls-cut-off-host.md)). | |
| `wait=enforced` returns while a worker still writes to a slow TUN device. | The report waits for that batch ([entry](bugs/history-worker-delivers-after-enforced.md)). | |
| New same-host UDP flows are reordered. | [Its own entry](bugs/history-restart-reorders-established-connection.md). Of 3,000 flows of 100 packets, 2 were reordered before with one worker, and none now with one or four. | |

## Not faults

**A revoked packet was once delivered after a paused switch was restarted.** The test's fixture had not waited for every
thread to stop, so a worker could forward the packet before the revocation. With the corrected fixture and four workers, 25 of 25
rounds delivered nothing. A new process has no lease, and every lease that it can get 2 s after an edit includes that edit.
[A neighbouring fault](bugs/switch-enforced-edit-undone-by-kill.md), within the 2 s, was real.

**After a pause, other workers judge packets before worker 0 has read the edits.** They do, but only under a lease from before
the pause, so within the edit's 2 s. The switch does not report the edit until those frames have left. Such a packet cannot be
told from one that passed just before the edit arrived. Applying edits first, as worker 0 does, only shortens that time. For
the other workers it would cost a wait for worker 0 after every idle period, since they cannot tell one from a pause.

**A previous host does not pass on late packets once the tenant's last port has left.** It does: a port's previous host keeps
its tenant. On real processes, a cut-off sender's packet was redirected after the only port had migrated.

**A first datagram that is in flight during `delete-connections` leaves an entry.** The receiver admits it through both gates,
by the current rules. That is a connection that opened after the deletion, as the sender's next datagram would open one.

**A wiped switch holds frames under the port number that they claim.** Their source is checked when they are replayed, so none
is forwarded for another VM.

**An ICMP error that quotes a later fragment is dropped.** It shows no ports, so it cannot be given a connection's verdict. RFC 1122
forbids it in IPv4. In IPv6 the first fragment, which is as large, causes an error that passes.

**A RST with data does not refuse a SYN.** That is deliberate: before a SYN-ACK, the opener's VM receives no data
(`test_unanswered_syn_admits_only_its_answers`). Linux sends no such RST. With a stack that does, the open times out instead.

**With SYN cookies and loss, a client stays established without a server.** The server's one RST was lost, as on any link.

## Open

**A kill loses the rest of a datagram whose first fragment was read.** The fragment state is in the process's memory, and only a
planned restart hands it over. Keeping it in the table's file would fix that, with a new version of that format; that was not
attempted. Matching a later fragment by its addresses alone would pass denied ones. The README lists it.

## Not fixable

**A thread can be descheduled inside a send.** No check in user space is atomic with the kernel's work, and the guard's signal
is handled only when the call returns. `sendmmsg` may also yield between messages. That part is narrowed: with under 800 ms of
its lease left, each message gets a call of its own
(`DeliveryGuardTest.PauseAfterOneMessageVoidsTheRestOfABatchNearItsDeadline`). A later message of a batch is therefore late only
after a second inside one call, not after 200 ms. The message that the kernel has begun cannot be recalled, as it could not be
from the VM's socket. A pause that the machine's clock hides cannot be measured on that machine.

**A table and its token can be rolled back together,** as by a snapshot of the machine with its memory. Every local sign of
age is in the snapshot. The holders could tell, but asking them before forwarding would stall a restarted switch that cannot
reach them, and a resumed process does not even start.

**A segment from an end without an entry is judged by the receiver's.** Its sender's switch knows nothing of its connection.
Refusing it would end every connection of which one end lost its entry, which a single wipe within 100 ms can cause.

**An end that has lost its entry never gets it back.** The other end's entry may be that of an earlier connection on the
tuple, and a copy would make it permanent. `tests/model` finds that fault both for asking and for learning from a header. The
connection works on the remaining entry, which has three replicas. Its route is [learned](bugs/core-one-wipe-ends-second-owner-connection.md).
