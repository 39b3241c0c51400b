# A migration through a deferred holder discards its whole replica

**Found by** a developer (a model), with seeds 208 and 232 of the simulator's `zones` profile at ed8fdb1c.

**Symptom.** "port 47 abandoned a replica that it needed". The port deferred a cut-off holder, migrated to that holder, and migrated again 0.5 s later.
Every other copy of several entries had been wiped, so this end lost them.

**Cause.** The controller cannot know whether that host applied its binding. If it did, its TCP entries are valid; if not, they are void. `ChangeHost` therefore listed it
from that binding on, so a host that missed it discarded its replica, including the entries of other protocols, which were valid. The model excused any loss at such a migration.

**Fix.** That listing also has `non_tcp_kept_since`, the start of the deferred one. A holder whose copy is older than the listing, but not than that epoch, deletes only its TCP entries.
Renewals, deferrals and further migrations carry the field on. An unbinding and a change of `udp_address` had the same fault, and take the same path.

Keeping the listing deferred would let handshakes pass while that host may hold a lease (`early_deferral` in the model). Keeping its old epoch, with a second one for TCP,
would need a mark in the table that the deletion is done. Here the raised listing is that mark.

**Test.** The scripted runs `HoldersThatMissTheirBindingsKeepUdpEntries` and `HoldersThatMissTheirBindingsKeepNoTcpEntries`, each with a mutant.
The model excuses only TCP entries now, and catches `missed_binding_discards_udp` and `missed_binding_keeps_tcp`. The second survived 1M seeds, and 800,000 with
two migrations as one action. It was caught once that action also began with the evacuation and ended with the holder's return.
