# Flow logs

Of 200 denied connections only 64 could be found afterwards, a restart erased those, and nothing said which edit had cut a connection. The last is hard here,
because an edit touches no entry: an idle connection is cut without any code running.

## Decisions

**One end logs.** It is the end that listings show, and it logs if either port is selected. Logging at both ends would double the cost, and give two counts that differ by the losses.
The price is that the records of a server's port are on its clients' hosts, and that a cut-off client's host records a cut late or, if it was undone meanwhile, never.

**Counters are beside the entry.** `Entry` has no free bit. A page of entries gets a page of counters when one of them is logged, in the same shared memory, so counts survive a kill.
They are not replicated. The sweeper frees the pages of a deleted log, because each takes a system call.

**`open` is recorded at the SYN,** and the counters move from the SYN entry to the connection. Recording at the SYN-ACK is simpler, but would hide every allowed scan of closed ports.

**The logger changes no entry.** The shortest design revalidates every entry after an edit and records the flips. But a blocked entry has another timeout, so a log would have changed which idle connections resume.
The counters store their own verdict and its epoch instead.

**A scan follows each edit,** for the ports that it reaches, with a twentieth of a worker's time. A packet's revalidation records the change if it comes first, so a short cut that dropped a packet at this end is not missed.
While the project's rate is used up, both leave the change to a later slice: with a limit of 100 records a second, 1,000 cuts got 1,000 records.

**Old policy versions give the epoch.** By the time the scan arrives, more edits may have followed. A scope is persistent, so the shard keeps a copy for each edit until the scan has passed, at most 256,
and bisects them for a connection whose verdict has changed. Evaluating every version for every connection would cost edits times connections.
A switch may still apply several epochs at once. The controller then drops from the range those edits that cannot have had this effect, such as a new allow rule for a cut.
In an audit of 100 s with faults, at least 28,190 of 30,030 cuts and resumptions named their edit.

## Wrong guesses

- An unchanged `last_change` was taken for an unchanged policy. The simulator failed 15 seeds of 2,000, after the first 200 had passed. The same guess in the cache of costly verdicts
  [broke promise 3](bugs/costly-verdict-outlives-a-lag.md).
- A restored entry first started silently with its current verdict, to avoid a second `cut` after a migration. The audit's tester (a model) killed a switch, revoked rules and wiped it: `flows --epoch` showed nothing, and
  counted nothing as omitted. A restored entry now starts as allowed at its admission. A duplicate with a wide range is true, and the silence was not.
- The cursor of a search was the last sequence of all projects, which showed a project when its neighbours had traffic.
- Unbinding closed each connection in turn, under the lock of all shards. With 250,000 connections the deletion took 69 and 82 ms instead of 21 and 17. It now records 4,096 and reads only the counters of the rest: 30 ms instead of 20.
  A count for each port would remove the rest, but must survive restarts.

## Cost

[docs/performance.md](../docs/performance.md#flow-logs) has the result. The machine was shared, and separate runs of one benchmark ranged from 3.2 to 4.8 Mpps. So the benchmarks run both cases in turn in one process,
and their ratio repeats within about 2 points. With sockets even that left quartiles up to 44 points apart. There, profiles of six pairs at 800,000 packets a second put the growth of the two stages at
7.6, 4.9, 7.4, 3.4, 2.6 and 0.4% of the switch's time, and the writer at 1.2% more.

| Attempt | Result |
| --- | --- |
| Format a line in a fixed buffer, without `fmt`'s padding, `inet_ntop` or temporary strings | The writer fell from 33% of the switch's time during handshakes, or 2.7 µs a record, to 8%. Handshakes with sockets cost 21% more before, and 9% after. Kept. |
| Shift the rows by 31, so that an entry and its counters differ in their low 12 address bits | 9.3 and 9.0% with 50,000 connections, against 8.8 and 9.5. Dropped. |
| Move the page number of the counters from the 64-byte `PageState` to an array of its own | With 1M connections 13.2 and 12.8%, against 14.6 and 14.7. No gain with 50,000, and one more load for every open without a log. Dropped. |

**What stands in the way of 5% in memory.** With 500 connections everything is cached, and the log costs 5 to 6%, about 13 ns of 245: finding the row twice, for the prefetch and for the count, and four stores.
The rest grows with the table, to 14% with 1M connections. In the profile it is the prefetch of the row and the row's first load, so it is the cache and TLB miss of a second line.
Only counters inside the entry's own line would avoid that. An entry of 128 bytes would put the line on the same page, but would cost every tenant that has no log. Neither was built.

Without a log, a packet tests one pointer and a batch one flag. That was not measured by itself.

**Reading.** A page has at most 1,000 records, and a project may use 5% of the controller's time, which probably is what limits it to 2,000 records a second; this was not profiled. A search by `--l4-port` covers 250 MB in 0.2 s,
because it looks for text before it parses a line. One by `--address` parses every line, and takes 1.7 s.
