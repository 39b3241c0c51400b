# A restored host kept `up` from registering newer ones

**Found by** an independent tester (a model).

**Symptom.** A disaster recovery brought back a removed host whose tunnel address a newer switch had. The one request that registers all hosts got 409.

**Cause.** Nothing reconciled the backup's hosts with the cluster directory.

**Fix.** `up` first unregisters a silent host that the directory shows to be removed and whose address it has given to another. It unbinds and lists that host's ports, which had all left it.
`restore` cannot do that, because a controller's copy of the directory may lack the newer switches.

**Cost.** One more read in `up`.

**Test.** `test_recovery_uses_the_relays_and_tunnel_addresses_of_the_directory`.
