# An IPv6 fragment could overwrite the judged ports

**Found by** an independent tester (a model).

**Symptom.** A VM sent a first fragment with destination options before an allowed UDP header, another with the same ID and no options, and then a
fragment at offset 8 with a denied UDP header. All were delivered. Linux discards overlapping fragments; other receivers may not.

**Cause.** A later fragment was compared only with the header end of its ID's newest first fragment.

**Fix.** For 60 s, a receiver's reassembly time, a port remembers the furthest header end of any IPv6 first fragment, and a later fragment that begins before it is
`fragment_overlap`. A first fragment whose headers end beyond 128 bytes is `malformed_packet`, so a sender on the outside cannot use this against others' fragments of a normal size.
IPv4 needs none of it, because its protocol is part of the ID and its ports cannot move.

**Tried first.** A fixed boundary of 128 bytes for every later IPv6 fragment. It needs no state, but the audit, which follows only the manual, sends smaller fragments, and lost them all.

**Rejected.** The largest header end among an ID's rows, as the tester proposed. Rows last 2 s, and a sender can evict them.

**What remains.** A migration, or a restart more than 2 s after that first fragment, forgets the value.

**Test.** `Ipv6FragmentTest.NoFragmentOverlapsThePortsOfAnEarlierFirstFragment`.
