# A previous owner's SYN-ACK can answer a new owner's SYN

**Found by** the simulator: `--profile workers --replay 800019579`, at `d25672bf`.

**Symptom.** A server was retransmitting a SYN-ACK to a VM that had been deleted. A new VM of that tenant took the address, and sent an allowed SYN on the same 5-tuple,
with a number 15,473 lower. The next retransmission reached the new VM, and both ends recorded it as that SYN's answer. The oracle reports P4,
because the segment belongs to the previous owner's connection. The entries have the direction of the new SYN, which the rules allowed.

**Cause.** A SYN-ACK may acknowledge [65,535 bytes of Fast Open data](fast-open-never-connects.md) that the noted SYN lacks. Random numbers fall into that range once in 65,536 times.

The same range let a stray SYN and a stray SYN-ACK reverse a live connection, which then outlived its revocation.

**Fix.** A note keeps the largest payload of its SYN's copies, and a SYN-ACK may acknowledge no more. A wipe or a migration can lose a note with data, and the SYN is
then repeated without it. So for 240 s after one the range is 9,000 bytes, but only on a tuple without an entry or a pin, where a SYN-ACK replaces nothing.

**Tests.** `test_a_previous_owners_syn_ack_answers_no_new_owners_syn` and `test_a_syn_ack_with_a_wrong_number_reverses_no_connection`.
