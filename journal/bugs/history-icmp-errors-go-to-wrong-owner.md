# After a wipe, a TCP connection's ICMP errors went to the address's previous owner

**Found by** an independent tester (a model), in a load run with wipes.

**Symptom.** Two owners used one 5-tuple in turn, and the server's switch restored only the first one's entry. Segments reached the
second owner, but errors that quoted its payload reached the first.

**Cause.** An owner hint is matched by the acknowledgement number, which was 0 in an error. Errors also asked no owner.

**Fix.** The parser gives an error the numbers of a reply to the segment that it quotes. Errors of any protocol ask the owners as
other packets do.

**Cost.** An error to an address with several owners may wait for their answers if its entry is missing or was just restored.

**Second fix.** Another tester (a model) showed the same delivery with no wipe, once the second owner's connection or port was deleted.
The first owner's abandoned entry was then the only one, and it carried any error. It now carries only one that quotes that owner's
noted SYN or, after a restore, numbers that its switch confirms. A RST without an ACK still passes: it has no payload, and ends the old connection.

**Test.** `ReusedTupleTest.IcmpErrorForADeletedOwnerDoesNotReachThePreviousOwner` and `ReusedTupleTest.IcmpErrorReachesTheCurrentOwnerIfEveryHolderLagged`.
