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
