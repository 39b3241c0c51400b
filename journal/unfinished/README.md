# Unfinished work

These patches have not passed the full check, and nothing in them is part of the product. Apply one to its base commit with
`git apply`, rebase, finish it, and delete it here.

| Patch | Base | Contents |
| --- | --- | --- |
| [pins.patch](pins.patch) | `b78f2e5e` | Pins in place of owner inference, table format 4 and the TCP handshake table. Its last edits were never compiled. |
| [pins-oracle.patch](pins-oracle.patch) | `4f31c09c` | An older copy of the pins, with their oracle and claims from VRRP. |
| [independent-workers.patch](independent-workers.patch) | `d617c79c` | Policy snapshots, and workers that have their own sockets and do not wait for each other. |
| [keystone.patch](keystone.patch) | `89533f32` | Keystone tokens and Nova's events. |
| [zone-restores.patch](zone-restores.patch) | `89533f32` | A window for each holder's streams, longer holds during a restore, and workloads for lost and partitioned zones. |
