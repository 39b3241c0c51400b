# Suspicions about the path of an edit

Independent testers (models) listed these, nearly all from reading the code.

| Suspicion | Verdict |
| --- | --- |
| At a gateway, a lagging tenant's SNAT block outranks a newer floating IP | Real, and [fixed](bugs/lagging-block-outranks-floating-ip.md). |
| A lagging tenant's entries keep a host's former tunnel address until the lag ends | By reading, true and intended: the tenant runs as a switch that has stopped at its epoch, and no verdict differs. Ending the lag instead would fence its neighbours. |
| A pending scope that is deleted is preloaded as a removal, which closes the link | [Already fixed](bugs/control-restored-shared-group-never-preloads.md): a preload may be a removal. A run in the virtual cluster converged without an error. |
| A relay that has loaded a snapshot lets no tenant lag from an earlier epoch | Real, and [fixed](bugs/restarted-relay-ends-lag.md). |
| No tenant begins to lag while a new one is being built | By reading, already fixed: only deltas within `max_inline_size` pass a build. |
| A restart fences a lagging tenant, and starts its transfer again | The fence is already fixed (`RestartKeepsALaggingTenantsLeasesUnlessItsCacheIsOutdated`). By reading, the transfer does start again, since its bytes are only in memory. |
| A lagging tenant waits for another transfer's piece of 250 kB | By reading, already fixed: a piece has the size of [the link's window](control-link-windows.md). |
| After losses, a large message waits for TCP's backoff | Real, and [fixed](bugs/large-message-waits-for-stalled-tcp.md). |
| Packets to an unused address fill the hold queue | Real, and [fixed](bugs/unused-address-fills-hold-queue.md). |
| A switch that preloads or lags gets no hedged edits | Real and open: `KnownIssuePausedUpstreamDelaysNoEditDuringAPreload`. A hedge knows neither the pending scopes nor the lags. |
| A wiped switch gets all scopes in one update | Real and open: `KnownIssueWipedSwitchGetsASmallTenantBeforeALargeOne`. A preload was not tried: a pending tenant's packets are dropped, whereas they now wait for the first update. |
| An operator's query for all projects waits for a lagging tenant, and then fails for its host | By reading, true and intended: the answer would otherwise omit an acknowledged edit. A project's own query waits only for that project. |
| A deaf leaf fences its hosts at a round trip of 0.5 s | Real and open, in the virtual cluster from 0.3 s on: `KnownIssueSwitchesLeaveADeafLeafInTime`. It tells them to stay for 0.5 s plus a round trip after its last pong, [as an overloaded one must](relay-overload.md). |
| A relay accepts a removed host's certificate | [Already fixed](bugs/known-removed-node-certificate.md), for every role. |
| Two switches with one `host_id` cause 50 placement epochs a second | By reading, still real if they share a certificate: each subscription displaces the other. Open, and without a test. |
| Repeated datagrams kept the fleet's worst machines congested | [The mechanism is fixed](bugs/limits-saturated-link-stays-saturated.md), and [the next run](fleet-0.5.0.md) found 92% tenants' packets there. A collapse from lack of CPU alone is [reproduced and fixed](bugs/overloaded-relay-lags-every-switch.md) for relays. |
