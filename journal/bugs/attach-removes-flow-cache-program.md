# `port attach` replaced the flow cache's program with its drop filter

**Found by** the end-to-end tests of the flow cache. The bug came with the restoration of a device's filters, and is in no release.

**Symptom.** About a second after the cache had attached its program to a device, the kernel stopped forwarding for that port.

**Cause.** The holder of a device looked for its own bytecode in the list of filters. The cache replaces that filter with a program that also drops, so the holder took the filter for missing and wrote it again.

**Fix.** It looks for a BPF filter with that priority and handle.

**A twin, found by reading.** The holder also wrote the filter again when it removed a foreign root qdisc. It now does so only if the filter is missing.

**Tests.** Several in `tests/e2e/ethernet/test_flow_cache.py` failed without the fix. For the twin, `test_removal_of_a_foreign_root_qdisc_keeps_the_program`.
