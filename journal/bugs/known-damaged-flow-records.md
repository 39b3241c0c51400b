# A damaged flow log file gave false records, or lost some without a warning

**Found by** an independent tester (a model).

**Symptom.** One flipped bit made `flows` name another VM's address, or omit one or two records.

**Cause.** Lines had no checksum, and both the switch and the controller skipped a line that did not parse without counting it.

**Fix.** Each line ends with `checksum`, a CRC-32 of the bytes before that field. A search verifies every line of a file before it filters, and adds
the damaged ones in its range to `omitted_count`. One process writes a whole file, so a file in which any line has the field needs it in all. Files of
0.4.0 have none, and are read as before.

**Rejected.** Verifying only the matches: a damaged line may no longer match. A binary framing: log shippers read the files as JSON lines.

**What remains.** Damage to a file of 0.4.0 is noticed only if it breaks a line's start or end.

**Cost.** 22 bytes for each line, and a CRC on the writer's thread. Workers do nothing more.

**Tests.** `LogWriterTest.EveryDamagedByteIsCountedAndChangesNoRecord` and `ReadsTheFilesOfThePreviousRelease`.
