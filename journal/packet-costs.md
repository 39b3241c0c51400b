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
