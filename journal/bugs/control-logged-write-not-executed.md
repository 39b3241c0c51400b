# The repeat of a logged write was told "was not executed"

**Found by** an independent tester (a model).

**How it showed.** Without a majority of the relays, a keyed write got "may or may not take effect" and its repeat "was not executed". The write
committed when the relays returned.

**Cause.** The message described one attempt, which knows nothing of the request's other copies until its own answer commits.

**Fix.** A keyed write's 503 always says that it may take effect, in the queue and in the router.

**Cost.** The message is less precise for a first attempt. Its client repeats the request either way.

**Test.** `RequestRouterTest.AKeyedWriteThatReachesNoActiveControllerDeniesNoEarlierCopy`,
`ExtensionTest.AKeyedWriteThatTimesOutInTheQueueDeniesNoEarlierCopy`.
