# A switch missed or forgot a VM's only announcement

**Found by** an independent tester (a model).

**Symptom.** A guest took over an address and sent one gratuitous ARP, and the address stayed with the former owner. That happened if its switch was down for over 2 s,
or was killed, handed over or wiped before the claim, or if the port migrated first.

**Cause.** The announcement is an event, and nothing could recover it from the VMs' state. Pending ones were also in private memory.

## Options

| Option | Result |
| --- | --- |
| Save pending announcements with the table. | **Built.** It covers a kill and a handover. |
| Let the device's holder note the announcements among the frames that it discards, and name them in its next offer. | **Built.** It covers a switch that is down for any time, also if it is then wiped. The holder is privileged, so it only compares fixed offsets; the switch checks the address and probes the VM. |
| Keep the discarded frames instead. | Not built. A stale frame would be judged as a new one, and a full queue would still lose the announcement. |
| After a start or a migration, claim for any standby that answers a probe. | Not built. It takes the address from a live master for a standby that has always had it configured, against a claim by the API. |
| The same, if the active owner answers no probe for some time. | Not built. A paused or cut-off master is silent too. |
| Probe the active owner for the address, and then for its fixed IP. | Not built. One lost answer would read as "no". |
| Record in the log which standbys have the address. | Not built. A VM that configures an address silently would take it at the next restart. |
| Ask the active owner a question that only a VM *without* the address answers. | **Built.** |

That question is an echo request from the shared address to the VM's fixed IP. A stack that has the address drops the request or replies to itself. Any other replies
through the network, or first asks for the address by ARP or neighbor discovery. Either is a **denial**. So loss, a pause or a guest's firewall can only postpone a move.
An ARP request from that address would pass more firewalls, but a guest that detects conflicts (RFC 5227) could give its address up.

A proxy, such as MetalLB, answers probes for an address that its stack does not have. So an owner gets the echo request only after an unanswered probe, and must deny the address in
three rounds with no answer in between.

The inquiry does not end while both VMs have the address, because a failover may add it before it removes it. It ends at any later claim, which would have superseded the lost announcement too.
A standby without the address gets probes at doubling intervals, 9 in the first minute and 15 in the first hour. The owner gets none unless a standby answers.

## What stays undecidable

The announcement is gone if a switch has read it and is wiped, or its port migrates, before the claim; or if a VM without a device sent it while its switch was down. These two runs then give every switch the same input:

1. The master died. The standby added the address and announced it.
2. The master is paused or cut off, and will return. The standby has always had the address configured.

The first needs a move and the second forbids one, so the address stays until the former owner speaks, or its port is disabled or unbound. The same holds if both VMs keep the address.
An address that was never claimed, inside a shared prefix, is not probed either: a /64 cannot be enumerated.

**Tests.** `AnAnnouncementSurvivesRestartsUntilItsClaim`, `AnnouncementRecoveryTest`, `AnnouncedAddressTest` and `tests/e2e/ethernet/test_lost_announcements.py`, where
`test_a_virtual_ip_leaves_a_silent_owner_after_a_wipe` is expected to fail.
