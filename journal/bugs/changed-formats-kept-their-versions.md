# Formats changed after 0.2.0 without a new version

**Found by** the lead developer (a model), by reading.

**How it showed.** Version 0.2.0 opened everything that 0.3.0 wrote. Its controllers would issue epochs despite `history_loss`, its `restore` would install a backup's restore
record and saved tokens without updating them, and its switches would take an entry's marks for part of its key.

**Cause.** Each fix added an optional field, and none raised a version.

**Fix.** The store, the backup, the table, the policy cache and the handover offer have new versions; docs/formats.md lists them, with the wire additions.
The store changes only when every other controller has announced version 3 in its heartbeats, or when it records lost history. Raising it at the first new
controller's takeover would leave the cluster without a standby for the rest of a rolling upgrade.

**Not changed.** Log records: relays of 0.2.0 must parse them during the upgrade, and keep their bytes. The catalog's counter row: its version marks the placement
upgrade, and every reader of rows has checked a head or a backup first. The segment header lost a field, whose 0 is valid in 0.2.0. Version 0.1.0's state file is only read.
The disk stamp and the manifest are as in 0.2.0. The configuration has one new key, which nothing writes by default.

**Cost.** A return to 0.2.0 needs an earlier backup, and wipes each switch. While one controller is dead, the store stays at version 2. An etcd recovery during
the upgrade stops the controllers of 0.2.0 until they are upgraded. Each switch compacts its policy cache once. A heartbeat has two more bytes.

**Tests.** With the real 0.2.0: `test_the_store_changes_its_version_with_the_last_controller`, `test_an_earlier_switch_restores_its_table_instead_of_reading_it`, and the
other tests of `test_rolling_upgrade.py`. `HeadTest` and `Version2IsLoadedAndReplacedByTheNextAppend`.
