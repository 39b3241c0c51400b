# A connection that the VM closed while data was in flight kept its SNAT port for 3 hours

**Found by** an independent tester (a model).

**How it showed.** A Linux client closed 8,192 connections while a few bytes were on their way. Over 60% stayed `closing`, and new ones were dropped as `snat_ports_exhausted`.

**Cause.** The closed socket answers that data with a RST whose number is the data's acknowledgement, which precedes the FIN's end. Only the exact number counted.

**Fix.** After the local VM's FIN, its RST may lag by up to 16 MiB. After a received FIN, a received RST may have the FIN's own number, which Linux accepts too. A later segment of that VM still undoes the close.

**Test.** `TcpTest.ResetOfDataThatCrossesAFinFreesBothEntries`.
