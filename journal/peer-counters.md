# Finding where packets are lost

## Problem

With the tunnel between two hosts dropped, or a VM's device gone, `status` said OK, `trace` said "passes" and `drops` was empty. The
delivered and forwarded counters rose before the send. Nothing could show that a packet had left one host and not reached the other.

## Tunnel paths

Each switch counts the packets that the kernel accepted for each peer, and the authenticated ones from it, in the table's
shared memory. A count is written after the send, so a kill can only make the loss look smaller.

| Way to compare the two ends | Assessment (by arithmetic; only the last was built) |
| --- | --- |
| Sequence numbers in the header | The header's 72 bytes are full, and a receiver learns nothing when all are lost. |
| The controller collects all counts for `status` | A million pairs in a fleet, and two rounds to tell loss from packets in flight. |
| Probe every active peer each second | 2M messages/s with 2,000 hosts of 500 peers each. |
| Ask one peer every 500 ms, those that send nothing back first | Nothing when idle, and a constant cost when busy. With 500 active peers, a partial loss can take several rounds of 250 s to find; `trace` probes a cut path at once. |

Peer messages have their own queue, so a request overtakes packets. An answer is therefore compared with the count at the *previous*
answered request, and only if the peer has read everything that arrived up to 200 ms after it. An interval in which the peer restarted or
overflowed a socket proves nothing about the path and is skipped: otherwise one tenant's flood would fail `status`, and count twice.
A shortfall counts once an answer 2 s later still shows it, because the packets may only be delayed.
In the end-to-end tests, 100 of 100 and 30 of 30 dropped packets are counted.

To prove a loss afterwards, read both ends with `GET /v1/peers` once traffic has stopped. Sent less received is the underlay's loss if
the receiver's `start_count` and `overflow_packets`, and both `counting_since_unix_ns`, are unchanged.

## Devices

- A TUN device polls writable only while it is up, which needs no privilege. Its own queue's drops can be read only inside its namespace, so the
  process that lends it reports them, within 250 ms.
- A send to a closed UDP port succeeds. `IP_RECVERR` would report that on an arbitrary socket of the `SO_REUSEPORT` group, and fail another tenant's next send.
  The switch asks `sock_diag` instead, at most every 50 ms for an open address (0.5% of the switches' time under the baseline's traffic). Frames sent
  within those 50 ms of a close still count as delivered.
- The kernel counts a socket's dropped messages, not their packets or owners. The count is exact for a tenant's own queue without GSO. Otherwise it is scaled by the
  mean batch that was read, and the shared queue's is divided by the tenants' shares of its backlog.
