# Encrypting the tunnel

## Problem

0.3.0 authenticated each datagram with a hand-written [PMAC](tunnel-tag.md) under one key for all senders, and encrypted nothing. It had no replay window, so duplicates
[hid losses](bugs/duplicates-hide-tunnel-loss.md). Offset 60 of its header had seven meanings, and its last byte three. All 72 bytes that an MTU of 1,400 leaves were in use, and
AES-GCM needs a nonce, a longer tag, and cleartext copies of the length, the ECN field and a flow hash.

## Library

`tunnel_bench`, ns for each packet, range of three runs on an EPYC VM with a load average of 41 on 32 vCPUs. Compare the rows, not the absolute values.

| | 64 bytes | 1,400 bytes |
| --- | --- | --- |
| OpenSSL 3.0, the cipher alone | 199-332 | 516-810 |
| libipsec-mb 1.3, the cipher alone | 48-51 | 106-130 |
| seal, `encrypt`, to 1 or 512 peers | 60-72 | 122-149 |
| open, `encrypt`, from 1 peer | 72-79 | 122-160 |
| the same, from 512 peers | 79-92 | 152-177 |
| seal, `header` | 60-95 | 52-65, in later runs at a load of 18 |
| open, `header`, from 1 peer | 54-64 | 54-64 |
| the same, from 512 peers | 64-79 | 70-99 |
| 0.3.0's format on OpenSSL's AES, either direction | 66-99 | 270-356 |

0.3.0's batched VAES code took 13 and 90 ns, so **encryption costs about 55 ns more at each end**, and so does `header` for a small packet. It pays only for large ones.
The old format now uses OpenSSL's block cipher alone: it is slower, but runs only during an upgrade, and the SIMD code could go.
libipsec-mb needs AES-NI, PCLMULQDQ and SSE 4.2; other CPUs get OpenSSL, and a test compares the two at every length.

Sealing 1,400 bytes with `header` took 490 to 1,015 ns at first. The time was in `std::ranges::copy` of constant bytes, and not in the cipher. It is `memcpy` now.

## Fitting 72 bytes

The straightforward layout needed 86 bytes.

| Saving | Bytes | Cost | Taken |
| --- | --- | --- | --- |
| The sender's address comes from the outer header, and goes into the key | 4 | no NAT between switches; `recvmmsg` must report sources, which [costs a small datagram a tenth](packet-io.md) | yes |
| The tenant's high 32 bits are XORed into the tag | 4 | 64 bits are checked before the port lookup, and all 96 before delivery | yes |
| 48-bit stamps and port numbers | 3 | 511 restores; 58 years at 300 edits/s between two | yes |
| A 48-bit session ID with a random first sequence number, for a 64-bit ID | 2 | see below | yes |
| No key ID: a session's first datagram tries each key | 1 | a forged datagram costs a key derivation for each key | yes |
| A 64-bit tag | 4 | the same size as the XOR, and weaker | no |
| Only the VNI for the tenant | 4 | the check of P4 would be probabilistic | no |
| 24-bit bindings | 2 | a host that is cut off for hours would take packets for a later binding's | no |
| Leave the inner header's first 6 bytes unencrypted | 2 | shows IP IDs and flow labels | no |
| A handshake, then a short session index | 6 | packets that wait at a keeper are lost if their sender has restarted too, and each first packet waits | no |

A redirected packet must name its original sender, and has no room either. A longer header would have fragmented full-sized packets during migrations, and giving up the source binding
would have stored a wrong one in entries. So that address is the first 4 bytes of the session ID.

## Nonces

A counter in the table or in `state_dir` repeats after a wipe or an old disk, and a clock after a step. So a process draws its session ID, and its workers add their indexes.
A nonce repeats only if two starts of one switch, under one cluster key, draw the same ID, and then send the same peer the same sequence number at a stamp with the same low 16 bits.
For 1,000 starts with 8 workers, the first condition alone has a chance of 3 in 10^8. Sessions for redirects have only 16 random bits, but are short: two that send 10^5 packets for the same sender to the same peer
collide with a chance of about 10^-9, before counting the stamp. These are calculations. A VM snapshot of a *running* switch that is resumed twice does repeat nonces.

The key belongs to the sending worker, and the receiver is in the nonce. A sender thus has one key schedule, and sealing for 512 peers costs the same as for one.

## Replay window

A session's datagrams go to different tenants' queues, so a flood can delay one by millions of numbers.

| Option | Why not |
| --- | --- |
| A fixed ring, as in IPsec and WireGuard | drops those packets |
| A window for each worker | a replay passes once for each worker, unless steering never changes |
| Ranges of missing numbers | an overflowing queue makes a range for every other packet |
| A mutex for each session | a descheduled worker would block the others |

The window is bounded by time instead, at one bit for each packet: 5 MB at 1 Mpps. Workers set bits atomically in shared pages of 2,048, and take one mutex to change pages, so
that last objection shrinks but remains. Time advances only while the process runs, or a pause would expire what was queued during it.

The windows are not saved. The protocol was already safe under duplicates, and the simulator still lets every duplicate reach it.

## Upgrade

A switch without a policy does not know the cluster version, and a store's default is the old one. It therefore sends the new format, which 0.3.0 drops, and
states version 0, so that upgraded peers do not take it for the raise. A cut-off switch learns of the raise from its peers' datagrams.

## Review

A second reader (a model) checked the code against these requirements, and added three unit tests.

| Requirement | Finding |
| --- | --- |
| No nonce repeats after a kill, a wipe, an old `state_dir` or a handover | Holds. The seed is drawn at each start and is in no file or handover message, and each worker has one codec. Of 1,000 starts, some share a session for redirects; their random sequence numbers keep the nonces apart. |
| Replay window | Holds under random delays of up to 90 s and two workers: no datagram passes twice, and none under 30 s is refused. A forged copy uses up no number. |
| The tenant in the tag | A packet is delivered only after all 96 bits match. A previous host passes the recovered number on, so the last receiver still checks it. |

Two weaknesses remain, and neither delivers a forged packet.

- The window records a number once 64 bits match. So a copy whose last 4 tag bytes are damaged, if it arrives first, makes the intact datagram `replayed`.
  Only someone who can read the datagram and overtake it can cause that.
- The format of 0.3.0 is accepted after the upgrade and has no window, so its recorded datagrams pass as duplicates until the key is rotated. The runbook says to rotate it.
