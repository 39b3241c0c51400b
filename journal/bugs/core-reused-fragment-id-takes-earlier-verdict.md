# Early fragments got the verdict of a finished datagram with their ID

**Found by** an independent tester (a model).

**Symptom.** A VM reused an IP ID within 2 s, and sent the first fragment last. Two of a denied datagram's three fragments were delivered, and two of an allowed one's were dropped.

**Cause.** A whole datagram's row stayed for duplicates, and matched every later fragment with its ID.

**Fix.** Once a datagram is whole, a later fragment with its ID waits for a new first fragment. The tracker keeps the received ranges for that, because the stored
byte count includes duplicates, and would end a datagram early. The ranges are private to the process, so no format changes.

**What remains.** If the earlier datagram never became whole, or a restart came in between, the fragments still join it, as they would at the receiver. The denied
datagram's header is never delivered.

**Cost.** One hash lookup for each fragment. A duplicate that follows its whole datagram is dropped as `fragment_timeout`.

**Test.** `DatagramFragmentTest.EarlyFragmentsDoNotJoinAWholeDatagramWithTheirId`.
