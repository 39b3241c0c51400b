# What a packet costs

[Encryption and eight flow classes](datapath-scaling.md) had taken one worker from 3.8 Mpps to about 2.5. *Loaded* figures are from five cores of a shared Intel machine (Emerald Rapids, 2.1 GHz).
*Idle* ones are from 32 vCPUs of an AMD EPYC without AVX-512.

## The parts of the regression

Three clusters ran side by side, loaded, and took turns at 1.7 Mpps to 3 peers with one worker. The cells are the switch's CPU time for a packet, in ns.

| Build | Runs | Packets in a UDP message |
| --- | --- | --- |
| 0.3.0 | 412, 447, 427, 419 | 12.6 |
| 05e66285 with one flow class | 513, 429, 495, 504 | 13.1 |
| 05e66285 | 567, 570, 595, 592, which is saturation | 6.1 |

So encryption costs about 60 ns there, and the classes at least 90. The cipher is 12% of the profile, against 4% for 0.3.0's tag.

## Stalls in user space

`pipeline_bench`, small packets on 50,000 connections. The builds ran at once on one core, loaded; the cells are their best rates in Mpps.

| Change, each on top of the one before | Runs |
| --- | --- |
| before | 5.67, 5.41, 5.22 |
| the cipher does not read a header that was just written | 5.94, 5.72, 5.51 |
| `-mtune=skylake` | 6.50, 6.35, 6.25 |

The cipher took 41 ns for a small packet, and 62 if its 60 bytes of associated data had just been stored in narrow fields, because a wide load cannot be forwarded from those. The sender now writes eight headers before it
encrypts, and the receiver copies a header only to clear a reserved bit. **A wrong guess:** that the nonce stalls too. It costs 2 ns, and the replay window's atomic operation 3.

GCC's generic tuning clears a structure of over 80 bytes with `REP STOS`. Those were 5 to 8% of the samples in each direction's loop, and one had been worked around with inline assembly. The tuning for
`znver3` still uses it for some sizes.

## Handshakes

Idle, 500,000 handshakes a second had a p99 of 23 ms. **A wrong guess:** page faults of the growing table. The p99 of each 25 ms showed a peak every 90 ms instead, which is when all ports push their changes to their
holders. A port pushed sooner only with 512 changes, so 40 ports could send 60,000 records at once, and each holder stored them under its shards' locks. The common flush lets idle ports share datagrams, so it stays.

| Changes that start a push | p99 in ms at 100,000 a second, one worker, loaded | at 200,000, which saturates it |
| --- | --- | --- |
| 512 | 7.3, 6.3, 6.3, 7.1 | 40, 22, 17, 17 |
| 128 | 6.6, 4.7, 5.8, 46 | 10, 9.4, 15, 14 |
| 64, chosen | 4.1, 4.7, 5.5, 6.0 | 8.4, 10, 22, 16 |
| 32 | 3.9, 3.9, 3.9, 3.8 | 8.1, 29, 59, 5.8 |

The price is an acknowledgement for every 64 changes, and fewer opens and closes that share a record, at ports with over 700 changes a second.
