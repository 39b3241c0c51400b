# Two liveness violations in the simulator (open)

**Found by** the simulator, at 4994a73. The causes come from reading the traces and the code. No patch has confirmed them.

## `--profile recovery --replay 300011541`

**Symptom.** A SYN from port 54 waits 1.6 s, after the oracle has decided that the port must be restored.

**Probable cause.** The port's wiped host lists switch-4, which answers pings but is cut off from the relays and never learns of
the listing. Two dead holders are delisted, which leaves switch-2 and switch-4. `FinishRestoreIfRead` needs a current answer
from both. The stream to switch-4 needs no read, so `HolderPlanner` neither applies `CanAbandonHolder` nor sets
`blocks_restore`, and keeps it listed for lack of a replacement. The SYN passes 0.2 s after switch-4's cut ends.

**Candidate fix.** Treat a failed holder that has acknowledged nothing like an unread one while the port is unrestored. This
lowers the holder count to one in more cases, so it needs long runs of the retention checks.

## `--profile collisions --replay 300033592`

**Symptom.** A datagram from port 33 to a shared address goes to the preferred owner, port 40, and is denied. The oracle
requires it to reach port 47.

**Probable cause.** The oracle is wrong. Every switch is wiped by 16.1 s, and no entry remains. At 18.77 s a duplicate of
packet 2081, from before the wipes, reaches port 47. `Oracle::ObserveDelivery` sets `passed_without_entry_at` for both ends,
although the sender's switch cannot know of it. `FindDestination` then takes `MayHaveTuple` for certain.

**Candidate fix.** Where only that time supports an owner, require delivery only if the preferred owner must accept it too.
