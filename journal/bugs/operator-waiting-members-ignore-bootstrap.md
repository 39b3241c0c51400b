# Members that were already waiting ignored their bootstrap markers

**Found by.** An independent tester (a model).

**How it showed.** After the loss of every disk, systemd had restarted the members. The documented recovery then timed out.

**Cause.** The marker was checked once, before the waiting loop.

**Fix.** The bootstrap is a step of that loop.

**Cost.** None.

**Test.** `test_a_disk_from_before_a_bootstrap_rejoins` creates the markers while the members wait.
