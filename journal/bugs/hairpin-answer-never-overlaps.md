# Behind a cut-off gateway, frequent edits lost a hairpin's allowed packets

**Found by** an independent tester (a model), in a review of [the query to the sender's host](fix2-cut-off-gateway-drops-hairpins.md). Release 0.4.0 loses none.

**Promise.** P2, and gateways.md: a gateway without a relay lacks only the newer public addresses.

**How it showed.** The only gateway is cut off from the relays, the sender's host has round trips of 50 ms, and the receiver's project adds 40 unrelated rules a second to its port's group.
Of 232 datagrams of an open UDP flow, 151 and 154 were dropped as `lease_expired` in two runs. None is lost if the gateway has its relays, without edits, with 10 edits a second, or with round trips of 10 ms.

Without any delay and with about 90 edits a second, packets waited for up to 1 s. Pauses of up to 150 ms of the gateway or the sender's switch then lost between none and 59% of them.

**Cause.** `HairpinGate::HandleSourceAnswer` (`src/switch/pipeline/hairpin.cc`) discarded an answer whose epoch was below the receiving port's `last_update`.
If the receiver's project is edited more often than an answer takes, that is every answer. The sender's host also gets no message for another project's edits, so its applied epoch advances only with its leases.

**Fix.** When an answer is too old, the receiver judges its own half and, if that is allowed, keeps the range of epochs for which it holds. The first answer that reaches this range combines with it, however many edits have followed.
One epoch still allows both halves, and each packet's own half is still judged at the receiver's current epoch.

**Cost.** Such a packet waits for two round trips, and for the sender's next lease renewal (200 ms). The code runs only for answers behind a gateway that lags, and was not timed.
If the sender's tenant is edited as often, its range may skip the kept one, and the receiver starts again.

**Rejected.** Undoing the query to the sender's host: before it, an edit every 50 ms lost 97% of the datagrams without any delay. Release 0.4.0 loses none only because it lets packets pass that no epoch allows.
Letting the sender's host ask for an update would shorten the wait, and was not tried.

**Test.** `HairpinTest.AnswersThatEachCrossAnEditAdmitAPacketBehindACutOffGateway`, and `test_a_hairpin_from_a_distant_host_survives_edits_behind_a_cut_off_gateway`, which lost nothing in 13 of 13 runs on a loaded machine.
