# One VM's connections alternated between two SNAT addresses

**Found by.** An independent tester (a model).

**Symptom.** After its switch had doubled `snat_port_count` on a full address, 10 to 21 of 40 connections used the
first.

**Cause.** A further block came from any address, and the switch chose among all.

**Fix.** If the address lacks room, all of the required blocks come from another. The old ones are marked as draining:
they keep their connections, and switches give them no new ones.

**Rejected.** Letting the switch prefer the address with the most blocks, which cannot express the choice among routers.

**Cost.** Draining blocks stay until the port is deleted or its count is lowered.

**Test.** `GrowthOnAFullAddressMovesAllNewConnectionsToAnother` in
`src/control/api/resources/assignment_updates_test.cc` and `DrainingBlockGetsNoNewConnection` in
`src/switch/pipeline/external_routes_test.cc`.
