# Leads on Ethernet guests and devices

"Read" marks a verdict that comes only from reading.

| Lead | Verdict |
| --- | --- |
| A port with the pair `0.0.0.0/0` answers for a gateway that no router has | No bug: the manual says so, and `AnApplianceThatOwnsEverythingStillHasAGateway` tests it. Changing it would lead traffic around an appliance that is that gateway. Read. |
| A VRRP master's claim waits for 2 s after its switch returns | No bug: the 1.9 s are within the promised 1.5 s and one advertisement. Read. |
| A guest's DHCP replies and redirects reach other kinds of port | [Fixed](bugs/guests-forged-reply-reaches-other-ports.md) |
| `port attach --host` compares 11 characters | [Already fixed](bugs/guests-adopt-joins-other-project.md): `test_attach_with_a_host_needs_the_whole_id` |
| A lagging switch knows one of two ports with a device name | Already fixed between projects. [Open](bugs/guests-adopt-joins-other-project.md) within one. |
| Each edit sorts all claims for each guest | [Fixed](bugs/guests-announcer-sorts-all-claims.md) |
| A flood takes the budget for arriving ports' frames | Refuted: a port without a tenant holds at most 8 of 192 MiB, and a sixteenth of what is free (`IsWithinLimits`). Read. |
| An advertisement omits host routes | [Fixed](bugs/guests-advertisement-omits-options.md) |
| Only 32 other subnets become on-link routes | [Fixed](bugs/guests-dhcp-reply-too-large.md), up to the reply's size |
| The IPv6 `dns-server` does not override the advertisement | [Fixed](bugs/guests-advertisement-omits-options.md) |
| A virtual MAC address resolves to the oldest port | [Fixed](bugs/guests-pair-mac-hides-port-mac.md). That record has an open twin. |
| VRRP with only a link-local address reaches nobody | [Fixed](bugs/guests-vrrp-fifth-address.md), for ports that have it as a pair |
| The bindings API publishes no link | [Fixed](bugs/guests-binding-api-omits-link.md) |
| A paused switch costs the adopter 1 s for each device | Already fixed: `SwitchQuerier` asks once for all devices, and not again before an answer. Read. |
| The lock's owner is not checked | [Fixed](bugs/guests-foreign-socket-blocks-device.md) |
| The `ethtool` line omits two offloads | The manual has them now. Read. |
| Joined segments of under 8 bytes are refused | [Fixed](bugs/guests-joined-tiny-segments-refused.md) |
| libvirt's HTB queue holds frames beyond their lease | [Already fixed](bugs/known-guest-reaches-host-stack.md), except for frames that enter it in the milliseconds before the holder reacts. Those have no test. |
| A TUN device changes between two switches of one host | [Fixed](bugs/guests-stale-switch-takes-device-back.md) |
| UDP to ports 67, 68, 546 and 547 is dropped | [Fixed](bugs/reports-unicast-to-dhcp-port-never-leaves.md) |
| `node remove` leaves a gateway's device, routes and process | [Fixed](bugs/gateway-removal-leaves-device.md) |
| That process outlasts `down` and its cluster directory | No bug: it ends with its namespace, as a port's does. Read. |
| libvirt 9.5 needs a Nova that sets `managed=no` | A requirement on Nova, which Calico's maintainers report for the same kind of port. The manual names it now. libvirt was not run. |
| A switch forgets a VM's only announcement | What remains [is undecidable](bugs/restart-forgets-announcement.md). Read. |
