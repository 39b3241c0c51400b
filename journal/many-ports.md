# Restoring many ports

A wiped switch with 44,000 ports and 22,000 connections among them dropped packets for 15 to 19 s. Every port opened its streams at once, answers queued for longer than
the retry timeout, the holders counted as silent, and replacements added more streams. Held packets expired after 2 s.

Single runs on a busy machine. The switch has one core, and each connection sends one segment after the wipe, and again until all pass. The changes accumulate.

| Change | Workers | `restore_timeout` drops | All connections pass after | `status` is clear after |
| --- | --- | --- | --- | --- |
| none | 1 | 48,543 | 19.4 s | not within a further 60 s |
| a window of 256 streams for each holder; packets wait up to 10 s while the restore progresses | 1 | 45,192 | over 26 s | not within a further 60 s |
| held packets are polled at 50 µs for each queue, instead of every 50 ms | 1 | 0 | 3.2 s | 5.9 s |
| | 8 | 70,158 | over 31 s | not within 63 s |
| the shards divide the window; retries need admission too; waiting streams are silent only while their link is | 1 | 0, 0 | 2.9 s, 3.5 s | 4.3 s, 5.6 s |
| | 8 | 14,267 | 15.9 s | 19.6 s |

The window was expected to suffice. `perf` showed that replaying 22,000 queues took the time, and the longer wait made that worse.

A dead holder must not cost 240 ms for each window of ports. At first, all waiting streams then started as silent ones. One overflow of the socket thus removed the window,
and the switch did not recover, even with one worker. Now they keep waiting, and merely count as silent until the holder answers any stream.

**Open.** Eight workers on one core still need more than the 10 s. A plan still visits every port.

## Under load

`restore-many-ports` has six switches with 5,000 ports each, 300 edits/s and 122,000 connections. Single runs on four cores, which other work shared; the changes accumulate.

| Change | Opening the connections | After a wipe |
| --- | --- | --- |
| none | stalled at 113,000, without any fault. Plans took about 40% of the CPU. | no recovery |
| silent streams and pushes count in the window; a long plan is followed by a pause | stalled at 111,000 in one run of two | no stream opened for 14 s, with 25,000 incomplete replicas on each switch |
| no refill, and fewer fill requests, while the host is filling; a polled packet does not run its port | finished in both runs | restored in 6 s in one run. The other did not recover in 30 s. |
| a holder with over 1,024 streams is replaced after 1.5 s of silence, not 0.24 s | finished | did not recover in 35 s |

Timers took most of each turn of the event loop, while input gets 0.5 ms of it. Late answers then made holders look silent, and each replacement added 5,000 streams.
The last change was expected to end that, because the one run that recovered had replaced no holder. It did not, and that run was not traced.

**Open.** The workload fails with a third of a core for each switch, and has not run on an idle machine. Next to try: bound the timers' share of a turn while
input waits, and one stream for each holder instead of one for each port.
