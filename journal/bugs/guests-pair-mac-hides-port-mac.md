# An address pair with the fixed IP and a second MAC address cut the guest off

**Found by** an independent tester (a model).

**How it showed.** An established stream stopped when its port got the pair that Neutron needs for keepalived's `use_vmac`. No drop was counted.

**Cause.** A /32 pair tied with the fixed IP and won, so every frame went to the pair's MAC address, which the guest discarded.
The same pair made a shared virtual MAC address resolve to the oldest port instead of the master, because the fixed IP was taken for the virtual one.

**Fix.** A fixed IP's pair with a virtual MAC address of VRRP only permits sending. Doing that for every pair [cut other guests off](guests-fixed-ip-on-pair-mac-cut-off.md).

**Tests.** `test_a_pair_with_the_fixed_ip_and_another_mac_address_cuts_nothing` and `LinkTest.AVirtualMacAddressBelongsToTheMasterAndHidesNoFixedIp`.

**An open twin.** If two pairs of one port have the same prefix and different MAC addresses, one of them gets all packets. The policy cannot tell which has an address, so the switch
would have to learn that from the guest, and again after each restart. `test_either_mac_address_of_one_prefix_receives` is expected to fail.
