# A denied datagram from the outside that waited at a port's previous host passed as a reply

An independent tester (a model) showed this [twin](history-previous-host-passes-stale-datagram.md) on real processes. That record has its cause, fix and test.
