# `delete-connections` reported success although a routed connection of an unbound port remained

**Found by** an independent tester (a model).

**Symptom.** With `--port` or `--network`, it exited with 0 while the other end's port, in another network, was unbound. The connection passed again
after the next binding.

**Cause.** `ReportUnboundPorts` skipped the unbound ports outside the filter's network, which was exact before routers existed.

**Fix.** It names an unbound port of any network of the project, unless no port that the filter selects was ever bound.

**Rejected.** Asking whether a router joins the two networks now: an entry that is blocked as `no_router` resumes with the next router. Nothing
records whether one ever did.

**Cost.** A filtered deletion also exits with 3 for an unbound port that has no matching connection. Its holder lacks the policy to tell.

**Tests.** `test_deletion_names_an_unbound_port_in_another_network`.
