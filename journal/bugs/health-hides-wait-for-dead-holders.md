# A switch was healthy while its opens waited for dead holders

**Found by** the developers, as the remainder of [keeping the last holders](review-last-holder-delisted.md).

**Symptom.** With its only holder killed, a switch opened no connection within its host, and `/healthz` answered 200.

**Cause.** No health check looked at waits for holders.

**Fix.** A wait of 1 s for a silent holder is a health problem for a minute, or until that holder answers or is delisted. That covers opens, reversals and deletions,
whether a replacement or a controller is lacking.

**Other options.** Reporting every silent holder would make healthy switches fail for 5 minutes after each host failure, although a waiting packet replaces the holder in 0.3 s.

**Cost.** A command that waits for such a switch's health waits for the holder too.

**Tests.** `test_a_switch_whose_opens_wait_for_dead_holders_is_unhealthy` and `DelistingTest.OnlyAHolderThatIsNotReplacedIsReportedAsBlocking`.
