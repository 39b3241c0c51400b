# Accounting for lost packets

## The problem

On [real machines](fleet.md) nearly every large run lost packets, and the evidence pointed at the machines' network. The
benchmark could only count them as violations of P2, and a probe lost after an allow as the old verdict, which turned a p99 of
104 ms into 5,474 in run 22. The switches now count what they send to and receive from each peer, across restarts.

## Options

| Option | Decision |
| --- | --- |
| Subtract the interfaces' drop counters | Rejected: run 22 lost 50,819 packets that no interface counted, and the counters include other traffic. |
| Use the switches' own `tunnel_loss` | Rejected: it is an estimate made while packets are in flight. In run 27 it was 46,921 where 8,515 datagrams were really missing. |
| For each pair of machines, require sent less received to cover the VMs' loss | Rejected: packets that did not have to arrive, such as all those sent to a killed switch, would cover as many silent drops. |
| For each pair of hosts, require it to equal all that the VMs missed | Exact, but it fails on any path where the policy dropped a packet, since the sender usually drops those. Kept as one of two ways to pass. |
| The same without the packets that the policy may have dropped, if both switches' input equals their output plus their drops by policy | The other way. A silent drop upsets that balance, whatever the underlay does. |
| Log each packet in the switches | Not built: it would change the path that is measured. |

The counters are read twice, with no packet in flight. A path is proved whole or not at all, so the hosts can simply judge
their logs a second time, and the first judgement stays in the report as `strict`.

## What a review found

In each of these cases the first version reported `underlay_loss` for a loss that it had not proved. Each has a test.

| Case | Change |
| --- | --- |
| The receiver rejects a datagram's tag or header, so no peer's count includes it. | Its paths are unproved. |
| A killed switch's socket stays closed past the recovery limit. | No loss toward a restarted switch is proved. |
| A switch wrongly denies a packet, and the underlay loses a stray one, or one sent just before a deny. | A stray packet is deniable only if its bundle is ever denied, and no packet is if its allow had taken effect and a later one passed under it. |
| The underlay loses a heavy load's packet, which no VM logs. | Nothing is proved in a run with heavy loads. |

## What it cannot prove

- A drop before the receiver's counter, or after the sender's, looks like the underlay. Paths within a machine run the same
  code and are never excused, so they expose it unless it affects remote peers alone. The mutant `drop_before_counting` is of
  this kind; `drop_before_sending` and `drop_after_counting` are caught with loss on every path.
- A wrong drop that is counted as one by policy can hide behind a deniable packet that the underlay lost on the same path.
  Those are the packets next to a change of verdict, and the stray ones of a bundle that is denied at some time.
- With `--state-dir`, other traffic on the cluster is in the tunnels' counts, so there must be none.
- A path that lost packets both in the underlay and in a restart of one of its switches usually stays unproved, and so does
  any path of a wiped switch. These err toward failing the run.
- A probe that the underlay loses before the first one arrives still counts as the old verdict.

## The floor

The floor is a datagram from the benchmark straight to each machine. A probe through the controller's and a relay's machine
was 2 to 6 ms later at the median machine alone (run 28), but that wait is behind Epochwall's own traffic, so it is not a floor.
