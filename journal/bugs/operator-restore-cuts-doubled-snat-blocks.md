# A restore took back the SNAT blocks that a switch had added

**Found by.** An independent tester (a model).

**Symptom.** About 600 of 1,500 allowed flows lost their public ports, and nothing was listed.

**Cause.** The restore took the blocks from the backup, although like claims they follow from what VMs do.

**Fix.** If the fleet is current and one of a port's saved blocks is still live, the port keeps the other live blocks of that address, and its count. The blocks come from the fleet's assignments, so a relay's copy is enough.

**Rejected.** Keeping a block on a public address that the restored router lacks: the backup may give that address to another project. Such a port still loses its added blocks, and `restore` lists it.

**Cost.** A restore no longer undoes a raise of `snat_port_count`.

**Test.** `KeepsTheSnatBlocksThatAPortHasGainedSinceTheBackup`.
