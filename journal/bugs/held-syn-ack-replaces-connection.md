# A SYN-ACK that waited at a port's new host replaced a later connection

**Found by** the model, at seed 329,565. Its action then [dropped that packet](uncommitted-migration-stalls-port.md), which hid the case.

**Symptom.** A SYN-ACK waited for the new host's restore. The VM returned to its previous host, which had not applied the binding, and opened the tuple in the other direction.
The release of the SYN-ACK then gave the live connection the wrong orientation.

**Cause.** A SYN was recorded before the restore had fenced the previous table. The switch did so only beside an entry, and the model always.
With the switch's rule, a new action found a shorter case without any wipe: the new host is a holder, so it has the entry, and the later handshake reuses the previous host's.

**Fix.** A SYN that would reverse an entry waits until every undeferred holder from before the binding has answered.

| Option | Result |
| --- | --- |
| Drop held handshakes when the binding changes. | The switch does that already. Here the new host's binding does not change. |
| Every SYN waits for the restore. | It delays refusals after a wipe, and reconnections in the same direction beside a paused previous host. Two tests forbid that. |

**Cost.** After a migration such a SYN waits as long as one without an entry.

**Tests.** `SynThatWouldReverseAnEntryWaitsForThePreviousHost`. The model's variant `syn_in_restore` is the former rule, and no action drops the packet any more.
