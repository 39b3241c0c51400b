# After losses have ended, a large control message waits for TCP's backoff

**Found by** an independent tester (a model), from reading the code. It was shown by a unit test, not on real processes.

**How it showed.** Datagrams carried a link through losses while TCP fell behind. Once none were lost, a message of over 4 KiB and all after it waited for TCP.

**Cause.** Large messages were repeated only while datagrams were being lost, because otherwise the link was taken to be narrow.

**Fix.** The receiver reports TCP's offset while datagrams are ahead of it. Eight equal reports in a row also allow the repetition. On a narrow link the offset advances.

**Test.** `RedundantStreamTest.LargeMessageIsRepeatedWhileTcpIsStalled`.
