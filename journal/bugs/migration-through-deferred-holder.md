# A migration through a deferred holder discards its whole replica

**Found by** a developer (a model), with seeds 208 and 232 of the simulator's `zones` profile at ed8fdb1c.

**Symptom.** "port 47 abandoned a replica that it needed". The port deferred a cut-off holder, migrated to that holder, and migrated again 0.5 s later.
Every other copy of several entries had been wiped, so this end lost them.

**Cause.** The controller cannot know whether that host applied its binding. If it did, its TCP entries are valid; if not, they are void. `ChangeHost` therefore lists it
from that binding on, so a host that missed it discards its replica, including the entries of other protocols, which were valid. The model excuses any loss at such a migration.

**Open.** Keeping the listing deferred would let handshakes pass while that host may hold a lease (`early_deferral` in the model). A listing could instead say that the
holder keeps all but its TCP entries, as a renewal keeps all. That needs a new field.

**Test.** None. The oracle does not excuse the loss, so a seed of that profile can fail.
