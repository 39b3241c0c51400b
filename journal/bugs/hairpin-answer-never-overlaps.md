# Behind a cut-off gateway, frequent edits lose a hairpin's allowed packets (open)

**Found by** an independent tester (a model), in a review of [the query to the sender's host](fix2-cut-off-gateway-drops-hairpins.md). Release 0.4.0 loses none.

**Promise.** P2, and gateways.md: a gateway without a relay lacks only the newer public addresses.

**How it shows.** The only gateway is cut off from the relays, the sender's host has round trips of 50 ms, and the receiver's project adds 40 unrelated rules a second to its port's group.
Of 232 datagrams of an open UDP flow, 151 and 154 were dropped as `lease_expired` in two runs. None is lost if the gateway has its relays, without edits, with 10 edits a second, or with round trips of 10 ms.

Without any delay and with about 90 edits a second, packets waited for up to 1 s. Pauses of up to 150 ms of the gateway or the sender's switch then lost between none and 59% of them.

**Cause.** `HairpinGate::HandleSourceAnswer` (`src/switch/pipeline/hairpin.cc`) discards an answer whose epoch is below the receiving port's `last_update`.
If the receiver's project is edited more often than an answer takes, that is every answer. The sender's host also gets no message for another project's edits, so its applied epoch advances only with its leases.

**To try.** Let the receiver keep its own half's verdict, with its range of epochs, from the time of the query, and combine a later answer with that. Let the sender's host ask for an update if it is below the query's lowest useful epoch.

**Test.** `test_a_hairpin_from_a_distant_host_survives_edits_behind_a_cut_off_gateway` is expected to fail.
