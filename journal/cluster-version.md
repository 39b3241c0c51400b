# One cluster version instead of a capability for each feature

## The problem

Up to 0.3.0, any mix of releases had to work, and each addition announced itself or hid where an older node would not look.
Ten kinds of peer message hid in `kVerdict`, one header field had seven meanings, and a peer's release was inferred from a
missing send time. 21 bug records concern such mixes. An encrypted tunnel, address claims and routers cannot hide at all.

## Options

| Option | Result |
| --- | --- |
| Negotiate between each pair of switches | Rejected by argument. It needs state for 10,000 peers, and an attacker on the underlay could keep a pair in plaintext. It also does not tell the API when a feature is safe. |
| The operator raises the version | Rejected: a forgotten step would leave the tunnel unencrypted. |
| The active controller raises it once every node reports support | Chosen. `upgrade finish` remains, only to skip dead hosts. |

The version is a catalog row and a change in the cluster scope, so switches learn it like any other edit. Release 0.3.0
rejects that kind of change, so it cannot apply any later epoch even if a relay served it. Relays refuse it anyway, with a
reason that `node list` shows.

## Details that were not obvious

- **A new cluster's first write sets the version.** Waiting for the monitor would have let its first packets use the old format.
- **A dead host delays the raise for 10 minutes,** the time after which it is also delisted as a holder. A host that is only cut
  off therefore keeps its connections for as long as it did before. The timeout decides no verdict.
- **A silent relay or controller delays it for ever.** There are few of them, each can be removed, and an outdated one that
  returned would silently cost a vote.
- **Leaves report nothing to a controller,** so each relay names its outdated ones.
- **A restore keeps the higher version,** because the version describes the installed programs. A switch also never lowers it.
  Otherwise, restoring an old backup after the loss of etcd and every relay would switch encryption off until the next raise.
- A wrong guess: the test first looked for the refusal in the outdated switch's log. 0.3.0 logs it only when a lease expires, and a
  switch that has just started has none.
