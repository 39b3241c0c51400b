# Waiting for enforcement in fewer round trips

A write and its `?wait=enforced` took 9.2 round trips. After the acknowledgement came the request, a watch down to the switches, their reports, an etcd write that confirmed the controller, and the response.

| Option | Outcome |
| --- | --- |
| every switch reports every urgent update | doubles the messages of all edits, of which few are awaited. Not built. |
| **the record names its epoch as awaited** | for a write with `X-Epochwall-Wait`, and for a caller's first write after a wait. The reports then overlap the acknowledgement and the request: two round trips fewer. |
| **confirm the controller when the wait begins** | the response is about the catalog as of its start, so that write can overlap the wait: one round trip fewer |
| a query parameter on writes | it would be part of the idempotency digest, and Neutron's paths refuse unknown ones. A header is neither. |

The controller that received the write makes the wait as a request of its own, so a failover in between needs no new case.

`bench/edit_round_trips.py` measured them together, as the slope between round trips of 2 and 10 ms, in one run of 40 edits for each cell:

| Until | 0.3.0: ms at 2 and 10; round trips | After |
| --- | --- | --- |
| a write's separate `?wait=enforced` returns | 32.0, 93.5; 7.7 | 17.6, 60.0; 5.3 |
| a write with the header returns | | 17.2, 57.9; 5.1 |
| a deny's last packet | 10.9, 37.2; 3.3 | 10.0, 35.9; 3.2 |

The earlier 9.2 was measured with 102 switches, 300 other edits a second and a client on a machine of its own.

## The first switch

The target of 8 ms at a round trip of 2 ms is missed. Six one-way hops are 6 ms, and the other 4 ms are the two sides' processing and etcd's write, [which no setting shortens](etcd-commit-path.md#the-write-at-300-editss).
Only fewer hops would meet it. Sending records before the etcd write was not modelled or built: it needs a tentative state in every switch, for a gain to denies alone.
