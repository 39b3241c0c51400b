# A deleted SLAAC prefix was never withdrawn

**Found by** an independent tester (a model).

**How it showed.** After a network was renumbered, a guest sent from its old address for four hours, and lost those packets as `spoofed_source`. Removed routes, nameservers and the default route stayed too.

**Cause.** An advertisement only omitted what was removed, which withdraws nothing.

**Fix.** The announcer compares with its last advertisement, and sends what the port has lost with a lifetime of 0. That memory ends at a restart or a migration, so the switch also withdraws a prefix
whenever it drops a packet from the guest's own EUI-64 address in it, up to 10 times a second. That packet's connection fails, and the next uses the new address.
Turning `enable_dhcp` off withdraws nothing, because the port keeps its address and its connections.

**Left.** A route or nameserver that is removed while the switch is down stays in the guest for its lifetime of 9,000 s, unless the switch first advertises from its policy cache.
After a kill it did so in 6 of 6 runs, and after a wipe it cannot: `test_a_route_that_is_removed_during_a_wipe_is_withdrawn` is expected to fail.

**Tests.** `test_a_deleted_prefix_and_its_routes_are_withdrawn`, `test_a_guest_that_missed_a_withdrawal_gets_it_when_it_uses_the_prefix` and `test_turning_dhcp_off_withdraws_nothing`.
