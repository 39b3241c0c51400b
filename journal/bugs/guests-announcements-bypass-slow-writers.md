# Announcements ran a guest's slow firewall on the forwarding thread

**Found by** an independent tester (a model).

**How it showed.** Three veth guests with slow firewalls brought their links up, on a network with 256 claimed addresses. Another project's flow was delayed by 7 to 9 s, and lost most of its datagrams.

**Cause.** `LinkAnnouncers` wrote to devices itself, so its writes were not timed, and never moved to the tenant's own thread.

**Fix.** It sends through the worker's output, as ARP replies and probes do. No other code writes to a device.

**Test.** `test_announcements_to_a_slow_guest_leave_the_forwarding_thread`.
