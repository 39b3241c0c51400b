# A failover left allow rules outside Terraform's state

**Found by** an independent tester (a model).

**How it showed.** The active controller was killed during `tofu apply` through a standby. Rules that had committed got 503, so Terraform could
not revoke them, and its next run failed with 409.

**Cause.** Only a keyed write can be repeated, and Terraform sends no key.

**Fix.** The controller that receives a write without a key generates one. If the write then gets a 413, or a 429 before any attempt of
unknown outcome, it is sent once more without the key, because the stored response counts toward those limits.

**Cost.** Every write stores its response, and a refused one takes an epoch. A write that gets 413 or 429 is tried twice. While the active
controller is 0.2.0, a repeated write has only that release's guarantees for keys. A client whose own controller fails still cannot know the outcome.

**Test.** `RequestRouterTest.AWriteWithoutAKeyIsRepeatedUnderOneOfItsOwn`, `RequestRouterTest.AGeneratedKeyIsDroppedOnlyIfNoCopyCanUseIt`.
