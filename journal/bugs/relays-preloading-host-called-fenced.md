# A preloading host was called fenced

**Found by** an independent tester (a model).

**How it showed.** `wait=enforced` ended after 2 s and listed the host as fenced, while it admitted connections and did not yet hold the new
port.

**Cause.** Time alone made a pending host fenced. But a host that has applied the epoch, and only lacks a pending tenant, satisfies its
leases.

**Fix.** Such a host stays pending until it holds the tenant, or until it has not reported for 2 s. The wait goes on meanwhile.

**Cost.** A wait that a preload holds up for 8 s gets a 503, which the command-line client repeats.

**Rejected.** Answering 200 with pending hosts: clients take that status as the end of the wait.

**Test.** `PreloadingHostIsFencedOnlyOnceItIsCutOff`.
