# An IPv6 fragment could overwrite the judged ports

**Found by** an independent tester (a model).

**Symptom.** A VM sent a first fragment with destination options before an allowed UDP header, another with the same ID and no options, and then a
fragment at offset 8 with a denied UDP header. All were delivered. Linux discards overlapping fragments; other receivers may not.

**Cause.** A later fragment was compared only with the header end of its ID's newest first fragment.

**Fix.** A fixed boundary at 128 bytes of the fragmentable part: a first fragment whose headers end beyond it is `malformed_packet`, and a later IPv6 fragment
that begins before it is `fragment_overlap`. IPv4 needs none, because its protocol is part of the ID and its ports cannot move.

**Rejected.** The largest header end among an ID's rows, as the tester proposed. Rows last 2 s, and a sender can evict them, while a receiver keeps a fragment for 60 s.

**Cost.** IPv6 datagrams whose first fragment has under 128 bytes of data no longer pass. IPv6 links carry at least 1,280 bytes, so stacks do not send them.

**Test.** `Ipv6FragmentTest.NoFragmentOverlapsThePortsOfAnEarlierFirstFragment`.
