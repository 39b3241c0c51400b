# Lagging was slower than the update that it replaced

**Found by** an independent tester (a model).

**How it showed.** Twenty edits of 70 kB at a round trip of 60 ms fenced ten of their tenants.

**Cause.** Transfers are serial, and each began with a window of 16 KiB that grew by a quarter of the acknowledged bytes.

**Fix.** The [link window](../control-link-windows.md) persists and doubles, up to an update's 256 KiB. While one transfer runs, other tenants catch up in updates. Several builds at once on the switch were rejected: they need a new protocol for no more throughput.

**Cost.** An update may carry up to 256 KiB that the switch builds ahead of later epochs.

**Test.** `LinkWindowTest.ManyLargeEditsOnALongLinkFenceNoTenant`.
