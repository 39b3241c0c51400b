# HAProxy did not find the probe beside its configuration

**Found by** a developer (a model), when two of the first testers' scripts failed in their set-up.

**Symptom.** A copy of `haproxy.cfg` and `haproxy_probe.lua` did not start on a machine without the package, although the manual says to put them in one directory.

**Cause.** The configuration named the probe by its installed path, and the tests overrode that.

**Fix.** The path is relative to the configuration file.

**Cost.** None.

**Test.** `test_load_balancer.py`, which no longer overrides the path.
