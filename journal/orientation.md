# Who opened the connection

## Problem

The verdict depends on the orientation, and a mid-stream packet does not show it. Copies of an entry live at both ends, in
state files and in backups, and a tuple can be reused in the opposite direction. If an old orientation wins, a denied
connection flows, or an allowed one is blocked.

The starting rule orders two entries by `birth`, the opener's wall clock: a guess loses to a non-guess, the earlier of two
guesses wins, and otherwise the later wins. The simulator reuses TCP tuples in reverse 4.5 s after they fall silent, steps
wall clocks by up to an hour, and brings back old files. Its first 3,000 seeds had 14 P3 violations, and each one that I
traced was about orientation. The rule itself survived. What changed is that wall clocks now decide only when nothing else can.

## Counterexamples

| What happened | Fix |
| --- | --- |
| A reversing SYN is only noted, so that a stray one disturbs nothing. The responder restarted or migrated and lost the note. Its SYN-ACK passed under the old entry, and the new connection lived in the old orientation for good. | A SYN-ACK shows its own orientation and never passes against it. |
| With that fix alone, the SYN-ACK was dropped until the SYN was sent again. | Both ends note the SYN. A SYN-ACK that contradicts its sender's entry goes unverified, and the other end's answer replaces the entry. |
| That answer lost to the old entry, because the opener's clock had stepped back. | Births are a logical clock where a handshake shows the order: each end raises the new birth above its old entry's. |
| After a wipe and a backward step, a handshake completed, and then a record fetched late replaced it with the old orientation. | A record predates the port's binding in this process, so a handshake seen since then wins, and its birth is raised. |
| The opposite case, found while fixing that one: a stray SYN during a restore had the later birth, and would have displaced the live connection's record. | The record is installed and the SYN becomes a note, as if the record had come first. |
| An old state file, or an old mirror on another host, brought back an expired UDP entry. A new flow on the tuple passed as its reply. | Downtime does not count toward timeouts, but time that the host spent running does. A history clock, which continues across wipes, dates every copy, and older copies are aged by the difference. |
| The age was kept in memory. A second restart one second later lost it. | Ageing writes to the entries at once. |
| The stale mirror answered first. | The first mirror waits up to 50 ms for a second, and restored entries are aged if a later copy still turns up. |
| A stale mirror held a TCP entry, which takes 5 days to age out, with a later birth than the current one. | Between dated mirrors the later one wins, whatever the births, and an older mirror replaces nothing. |
| A switch was wiped while its holders were unreachable, so its history clock began at 0. It reversed a tuple and restarted. The mirror from before the wipe then looked later than the file, and replaced the new entry. | A mirror replaces a file's entry only if its birth is not earlier. |
| A port returned to a host that still had its entries from the earlier stay, and same-host leftovers confirmed each other. | While such a port migrates in, its packets wait for the fetch, or 50 ms if the previous host is silent. |
| A port moved twice at once. The last host waited only for the second, which had nothing yet, and opened a guess. | It waits for every previous host. |
| A UDP flow opened on a recently started switch whose clock was ahead. The other end was wiped 12 ms later and guessed too, and its guess had the earlier birth. | The receiver confirms a guess at once, so two guesses meet only if that answer is lost. It costs one message per UDP flow in a port's first 180 s. |

One more came from the black-box audit: a host that was cut off during a migration went on sending for the departed port,
and up-to-date peers delivered, since the connection was still allowed. A packet from any host but the port's current one
now passes the delivery gate at the epoch of its own stamp. That keeps packets in flight during a migration, and ends the
old binding within 2 s. The audit then moved a port back to a cut-off host, which redirected its packets to the cut-off host it had just
left. A host now redirects only packets stamped before it saw the port leave.

## Tried and dropped

- Waiting the full 50 ms for every backup source before fetching. A test with two dead holders caught the delay. Two mirrors
  are enough to date each other.
- Holding a returning port's packets for the whole second. Established connections whose other end had a good entry stalled
  whenever the previous host was down.

## What remains

- If both ends restart or migrate between a reversing SYN and its SYN-ACK, that SYN-ACK is dropped, and the retransmitted SYN
  repairs it. The note could travel in backups, at the price of an urgent push for every stray SYN.
- Open: in the case of the history clock that began at 0, the file's untouched entries are still aged by the mirror's whole date. Idle
  same-host connections opened between the wipe and the restart can expire that way. It takes a wipe, both holders unreachable, and
  another restart before either answers. Dates would need to name the file that they count for.
- UDP has no handshake. If a stale file's backups are all unreachable, or a restore or migration has restarted an idle timer,
  a new flow on an old tuple counts as the old flow's reply.
