# A delayed announcement takes a shared address from its master

**How it showed.** Two guests ran keepalived. Only the standby's host was isolated or paused for 4 s, so the standby became a master too. Its
switch returned and it stepped down, and the virtual IP then answered nothing for up to 1 s, in three of three such faults. The master had never failed.

**Cause.** A [request](../address-claims.md#from-the-switch-to-the-log) has no time of its announcement, and the active owner's announcements cause none. So an older
announcement that is read or requested later wins. VRRP's next advertisement repairs that; after a single gratuitous ARP or neighbor advertisement nothing does.

**Fix.** The switch [probes the VM](../address-claims.md#announcements-that-have-waited), and an answer replaces only the claim that its probe named. The active owner renews its claim.
VRRP counts only an interval after the switch has regained a relay's lease.

**Tests.** `tests/e2e/shared_addresses/test_announcements.py` and `ClaimRequesterTest`.
