# The fast path as stages

Parsing, prefetching and forwarding were interleaved in one loop for each direction, packets were read-only, and a TCP burst was cut into
segments before its first lookup. A full-size segment was copied three times at its sender: out of the burst, into the send buffer under
the shard's lock, and by the cipher.

## Design

- Each stage is one loop over a batch of 64, which either keeps a packet or hands it to the slow path. `egress.h` and `ingress.h` list them.
- Input buffers are writable. A datagram is decrypted and given its ECN mark in place.
- Under the lock a packet is only queued, by reference. Afterwards the cipher moves it from the receive buffer to the send buffer.
  Packets that the slow path builds or replays are copied first, because their bytes do not outlive it.
- A burst with only ACK and PSH stays whole until then. It is looked up once, and each segment is built in its send buffer and encrypted there.
  A burst of over 16 KiB is not copied out of the device's read buffer either; the device's header is the headroom for the port number.

## Options

| Option | Assessment |
| --- | --- |
| One packet type for both directions | Drafted. Egress would carry an unused tunnel header, and every slow-path signature would change. Two types share one batch template instead. |
| Encrypt in place, behind 72 bytes of headroom | Datagrams of a GRO message are adjacent, so only its first has headroom. The cipher's copy is free anyway. |
| Hold a burst whole | The hold queue, its handover format and every drop count would need a segment count. A burst that leaves the fast path is split instead. |
| Keep a burst whole within a host, or join segments before the receiver's lookup | Would save the split and the join. Not built: the slow-VM backlog and the delivery gate count frames. |
| Rewrite the hop limit at the sender | A held or redirected packet would be rewritten twice. Routers change the frame that is written for the VM. |

A draft recorded a burst's first and last segment in the entry, which advanced the sequence number twice. The whole burst is one segment to the tracker.

## Measurements

On 32 idle cores, three runs each, alternating with 0.3.0. The middle column is from [an earlier series](worker-independence.md#measured-with-sockets).

| Case | 0.3.0 | Before the stages | With them |
| --- | --- | --- | --- |
| small packets, one worker, Mpps | 3.9, 4.0, 3.2 | 1.9, 2.9, 2.9 | 1.9, 3.1, 2.8 |
| the same with 8 workers, before queues could move | 13.9, 13.3, 14.5 | 5.2, 5.4, 5.2 | 5.4, 5.1, 5.3 |
| one TCP stream, one worker, Gbit/s | 6.7, 6.3, 5.8 | | 5.6, 5.7, 4.8 |
| the same with 8 workers | 5.8, 5.9, 5.9 | 7.2, 8.0, 6.7 | 8.5, 7.6, 7.2 |
| 16 streams between one pair, 8 workers | 10.7, 11.2, 10.3 | 21.2, 23.2, 20.2 | 23.8, 21.1, 20.6 |
| between 8 pairs | 14.4, 13.9, 12.2 | 21.9, 21.1, 20.1 | 19.7, 20.6, 21.8 |

The stages gain nothing beyond the noise, and cost nothing. The receiver still looks up and joins each segment, and is the likely limit.
