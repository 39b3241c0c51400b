# Reserving a virtual IP cut it off

**How it showed.** A VM served 10.0.1.10 through the pair `10.0.1.0/24`. Once an unbound port reserved that address, packets to it were dropped as `no_route`.

**Cause.** The owner of the longest prefix received, even if it had never had a host.

**Fix.** [Such a port owns nothing](../address-claims.md#ports-that-were-never-bound).

**Test.** `test_a_port_that_reserves_an_address_does_not_hide_its_owner`; `RandomHistoryTest`.
