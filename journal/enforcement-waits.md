# Waiting for enforcement in fewer round trips

A write and its `?wait=enforced` took 9.2 round trips. After the acknowledgement came the request, a watch down to the switches, their reports, an etcd write that confirmed the controller, and the response.

| Option | Outcome |
| --- | --- |
| every switch reports every urgent update | doubles the messages of all edits, of which few are awaited. Not built. |
| **the record names its epoch as awaited** | for a write with `X-Epochwall-Wait`, and for a caller's first write after a wait. The reports then overlap the acknowledgement and the request: two round trips fewer. |
| **confirm the controller when the wait begins** | the response is about the catalog as of its start, so that write can overlap the wait: one round trip fewer |
| a query parameter on writes | it would be part of the idempotency digest, and Neutron's paths refuse unknown ones. A header is neither. |

The controller that received the write makes the wait as a request of its own, so a failover in between needs no new case.

The savings in the table are counted from the protocol. They have not been measured.

Sending records before the etcd write was not tried, and the time until the first switch has an edit is unchanged.
