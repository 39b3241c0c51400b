# The later fragments of an allowed SYN were dropped

**Found by.** An independent tester (a model).

**Symptom.** Only the first fragment of a SYN with data arrived. On a tuple with a connection in the opposite direction,
the others had that connection's verdict, so they also passed when the SYN was denied.

**Cause.** A later fragment got its datagram's ports but not its SYN flag, and was judged as a segment of a connection.

**Fix.** The sender's fragment state, its handover and the tunnel header carry the flag. The fragment is judged and
routed as a SYN, and changes no note. The note of a fragmented SYN accepts an acknowledgement of up to 65,535 bytes.
Admitting any later fragment by the receiver's note was rejected: it would also admit those of other segments.

**Cost.** A new combination of the header's flags, which 0.2.0 ignores.

**Tests.** `SynFragmentTest`, and `test_the_fragments_of_a_syn_pass_across_a_restart`.
