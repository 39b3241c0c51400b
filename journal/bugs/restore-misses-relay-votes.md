# `restore` missed the relays' votes

**Found by** a developer (a model): the script for [another bug](tools-empty-backup-replaces-good-one.md) failed once on a loaded machine.

**How it showed.** After the loss of every etcd disk, with all relays intact, `restore` saw no voting majority. It called the bindings
possibly outdated and ended every connection.

**Cause.** Only a relay's first message on a link has its vote, and the next follows within 100 ms. When one read delivered both,
`RelayClient` kept the later one.

**Fix.** It keeps the first matching message. There is no cost.

**Wrong guess.** That `up` returns before the relays vote. A healthy relay has a lease, which takes its own recovery or a voting majority.

**Test.** `tests/e2e/test_restore_relay_survey.py` delays the reads of `restore`. Delaying all of them, the first attempt, made its etcd calls time out.
