# A second migration or wipe during a partition ended TCP connections whose copies were intact

**Found by** an independent tester (a model). 0.4.0 had listed it as a limit.

**Symptom.** A host and its holders were partitioned, and its VMs migrated twice. After the partition their old connection passed nothing.

**Cause.** Only the table that deferred a holder knew which of that holder's entries a handshake had replaced, so later tables discarded all of them.

**Fix.** That knowledge is replicated (`src/switch/replica/deferral.h`). A handshake first stores its key's pin, with the deferral's epoch, at every undeferred holder, and no TCP pin expires meanwhile.
A later table uses the deferred entries once it has read a holder that was listed at the deferral and has not been wiped since. It needs `Listing.deferred_since`, and so cluster version 5.

| Option | Result |
| --- | --- |
| Inherit the deferral from a complete replica. | Rejected: no replica is complete while its table's restore lasts. |
| Mark replicas that a table has scanned. | Not built. It would let later holders be witnesses too, but needs a new partition header. |
| Create the entry, and then wait for the holders. | Rejected: a later table could find that unused entry beside the deferred one. |
| Trust the epoch of a witness's listing. | The model refuted it at seed 58,317. Delisting an exception exposed the host's older listing, so an empty replica passed for a witness. Such a holder now gets a new listing. |

**Cost.** One round trip for each handshake under a deferral, and its pin at each holder until the deferral ends.

**What remains.** The entries are lost with the table and all witnesses. A deferred holder that becomes the port's host keeps its own in private memory until it has read a witness,
so a restart or a further migration within that time loses them too, unless another deferred holder has them.

**Tests.** `InheritedDeferralTest`, `LaterTableRevivesNoEntryAfterTheReversedOneHasExpired`, and the model's variants from `no_inherited_deferral` on.
The model's and the simulator's oracles no longer excuse the loss while a witness is left.
