# A guest without any rule reached its host's sockets

**Found by** an independent tester (a model), from a warning in the manual. All 10 datagrams arrived from a guest that booted while its switch was down, and from one
whose bandwidth libvirt had limited.

**Cause.** The only filter was a `tc` filter, which was added once, and only after a switch had named the device's port. libvirt deletes it with the ingress qdisc.
Its inbound limit also replaced `noqueue`, so a frame could wait in a qdisc beyond its lease.

**Fix.** nftables rules drop the IP packets and ARP of attached devices, by their link group. `port adopt` adds a rule for the prefix `tap`, which precedes every device,
and installs it again after `nft flush ruleset`. It exempts other names than Nova's, and devices with an IPv4 route. The `tc` filter stays, as a second layer.
The holder watches its device's qdisc. It makes frames bypass a new one at once, and removes it a second after its last change.

**A hole in that fix,** found by another tester (a model): without `port adopt`, a flushed ruleset and then a bandwidth limit removed both layers for good. A holder that finds its `tc` filter
gone now installs the rules at once, and the filter a second later. The adopter checks for its rules, not only their tables. `test_each_filter_replaces_the_other` shows it.

**The third layer.** Frames still passed while the holder reacted, or for the rest of that second. Since Linux 6.6 a `tcx` program, which neither `nft` nor `tc` can remove, marks each frame as
`PACKET_OTHERHOST`. Dropping there would disable the flow cache. An nftables table with the `owner` flag would also survive a flush, but could make a saved ruleset fail to load. Older kernels keep the window.
In three alternating runs beside the preceding commit on a busy machine, adopting 20 devices took 0.44 to 0.57 s (before: 0.52 to 0.60), and the fastest ping 27 to 29 us (27 to 28).
`test_a_guest_is_filtered_while_neither_nft_nor_tc_does` shows it.

**Rejected.** Restoring the `tc` filter at each event leaves a window, also at every boot. nft cannot match the `-` in a name's middle. `fib saddr . iif` as the exemption
accepts 0.0.0.0 and link-local sources. Removing the qdisc at once fails libvirt's next command, and so the VM's start. A permanent bypass drops bursts.

**Cost.** Ethernet ports need nftables. Each IP packet of the machine passes two more comparisons. Another system's `tap...` device other than `tap0` to `tap9` loses its first
10 to 260 ms, and stays cut off if `port adopt` has ended. Frames that enter libvirt's qdisc in the milliseconds before the bypass can still wait for a second.

**Tests.** `test_random_operations`, `test_only_the_devices_of_guests_are_filtered` and `test_a_bandwidth_limit_neither_removes_the_filter_nor_queues_frames`. libvirt itself was not run.
