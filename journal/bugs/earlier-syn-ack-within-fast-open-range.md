# A previous owner's SYN-ACK can answer a new owner's SYN

**Open.** Found by the simulator: `--profile workers --replay 800019579`, at `d25672bf`.

**Symptom.** A server was retransmitting a SYN-ACK to a VM that had been deleted. A new VM of that tenant took the address, and sent an allowed SYN on the same 5-tuple,
with a number 15,473 lower. The next retransmission reached the new VM, and both ends recorded it as that SYN's answer. The oracle reports P4,
because the segment belongs to the previous owner's connection. The entries have the direction of the new SYN, which the rules allowed.

**Cause.** A SYN-ACK may acknowledge [65,535 bytes of Fast Open data](fast-open-never-connects.md) that the noted SYN lacks. Random numbers fall into that range once in 65,536 times.

**Considered, not built.** The responder's switch could allow that range only if a noted SYN had data, or the port has recently lost its table. This seed
should then pass. But a late duplicate SYN or a deletion loses a note too, and each case that the rule missed would hang a Fast Open connection again.
The present cost is one SYN-ACK that the new VM refuses with a RST before it repeats its SYN.

The oracle is unchanged, so sweeps still show the rate.

**Test.** `test_a_previous_owners_syn_ack_answers_no_new_owners_syn` is expected to fail.
