# The oracle required a TCP connection that a handshake had replaced

**Found by** the simulator: `--profile collisions --replay 500005398`.

**Symptom.** A VM was connected to a standby owner of a shared address. Its stray SYN on the same 5-tuple got a SYN-ACK from the preferred owner, which was then deleted.
The VM's later segments no longer reached the standby, and the oracle reported a loss.

**Cause.** The oracle was wrong. That handshake had replaced the connection (limit 6 of docs/guarantees.md), and since [a fix](previous-owner-resets-connection.md) the switch never
returns to a previous owner. The oracle compared only the handshakes of active owners.

**Fix.** It requires no segment of a connection once a later SYN-ACK with an owner that is no longer active has been delivered.

**Test.** `ScenarioTest.HandshakeWithADeletedOwnerHasReplacedTheConnection`.
