# The deterministic simulator

## Problem

The design came with a Python model of the protocol. A model says nothing about the C++ that runs, and this one left out
per-tenant streams, backups, migration, timeouts, etcd rollback and P4. Fault tests with real processes run a few
interleavings a minute and cannot replay a failure.

## Choices

- **Run the daemons' cores, not a copy.** `Sequencer` with the real `Catalog`, `Relay` and `SwitchCore` take time and
  messages as arguments, so the simulator supplies only clocks, links, files and a model of etcd. Clients go through the
  JSON API. A seed costs 80 ms of CPU for about 30 s of virtual time. Two runs of 100 seeds, in different processes and on
  8 threads, gave the same fingerprint.
- **Broken variants are compiled in behind a macro**, in a separate build. Source patches were rejected because they break
  at every edit of the code around them, and one build serves all 19 variants.
- **One writer for each tenant.** With one edit outstanding, repeated under its idempotency key, the versions that a host
  may enforce at any time are a plain interval, and the checker needs no search for a linearization.
- **Say what must arrive, not only what must not.** A firewall that drops everything keeps P3 and P4. The outage log turns
  the failure table of `docs/guarantees.md` into a requirement for each packet; about 58% as many packets are required as
  are delivered.

## What it found

The first 3,000 seeds had 173 failures. Those that were faults of the system:

| Finding | Share of seeds | Cause |
| --- | --- | --- |
| connections refused, or leases lapsing, beside a working relay majority | 3% | a switch that had applied an uncommitted epoch was ahead of the surviving relays, which would not serve it |
| P3 and P2 after a TCP tuple was reused in the opposite direction | 0.5% | the old orientation came back from a late duplicate, a stale copy or a lost SYN-ACK ([orientation.md](orientation.md)) |
| P3 after a wipe and a backward step of the wall clock | 0.02% | a record fetched from a backup outranked a connection opened since, by its birth time |
| leases lapsing for over 1.5 s after overlapping cuts | 0.01% | refused connections counted toward the failover's backoff |

None of them showed in the Python model, in unit tests or in the first runs with real processes.

## Where the checks were wrong

Each change was reviewed by someone who had not made it ([audit.md](audit.md)).

| Failure | Change |
| --- | --- |
| edits stopped after a rollback of etcd | the run had shrunk the relays' log to 8 records, far below the stated limit; such runs now keep the default |
| a half-open or blocked TCP flow was lost after 195 s of silence | its timeout is 120 or 180 s. The first fix silenced those flows, which the review rejected because P3 and P4 then went unchecked; now only their delivery is waived. |
| a packet was lost just after a migration whose previous host was down | it is held for up to 1 s, and a later edit or fault may then drop it |
| an ACK reached a VM that had replaced its peer | a repeated SYN had opened a connection of its own to that VM |
| a UDP flow on a reused tuple passed as the expired flow's reply | an old file on a backup holder or previous host can revive an entry too. This is a real limit, now stated. |
| the SYN-ACK of a reversed tuple was lost when both VMs moved | not yet a connection; the SYN is repeated. Also stated. |

Two checks remain weaker than the documents: backups count as complete only after 300 ms without any switch outage, and an
etcd root counts as available only while all controllers are up. `tests/audit` judges both as documented.

## Variants that were not caught at first

With the model's faults alone, 2,000 seeds caught 16 of 19 variants. `draft_udp_not_forwarded` is hidden by backups, so it
needs a wipe with both backups cut off, and a flow that stays silent during the restore. `draft_voter_root` needs the
controller to keep the acknowledgement of a relay that has restarted, and `draft_any_lease_renews` a switch that gets leases
but applies nothing. Each got a fault of its own.

## Open failures

200,000 seeds at `5764e0b` (19.4M edits, 210M deliveries judged) had 49 failures. Four pass since the next fix; the other 45 were
sorted by their traces' features, but not traced to a cause.

| Violation | Seeds |
| --- | --- |
| P3, TCP on a reversed tuple, after lost or old files | 16260 31968 36250 41890 52601 60065 61197 104188 113380 123508 126856 136466 145859 156635 171263 195931 |
| P3, UDP, after lost or old files | 49267 49711 89213 106858 118796 127694 148538 158446 |
| packets lost | 11112 29626 37442 70025 74134 77858 80268 92142 123726 135402 159161 159894 183152 189585 192841 199111 |
| a keyed request ran twice | 23045 51473 108328 185247 190235 |

In ten of the TCP seeds and three of the UDP ones, the checker had also found that every copy of the connection might be gone.
The common weakness is that an old copy of an entry and a new connection on the same tuple are ordered by heuristics. A
connection ID that is checked against the packet (for TCP, the sequence numbers) would replace them.
