# A renewal got no answer after `gateway_ip` had changed

**Found by** an independent tester (a model), in a fix that no release has.

**Symptom.** dhclient kept asking the former server address, until it rebound after 21 hours.

**Cause.** Only requests to the current server address were the switch's.

**Fix.** So is any DHCPREQUEST from the port's MAC address for a fixed IP in a subnet with DHCP.

**Test.** `test_a_unicast_renewal_is_answered[former-gateway]`.
