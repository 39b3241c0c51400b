# Leads about backup and restore

Independent testers (models) suspected these, or saw them once.

| Lead | Verdict |
| --- | --- |
| An edit right after `restore` gets 503 | Real: 23 of 30 tries. The previous controller executed it before it had noticed the restore. `restore` now waits up to 1 s for a takeover. `test_edit_right_after_a_restore_succeeds`. |
| `restore` exits with 1 although etcd applied the write that crossed its quota | Real, by reading; it needs a narrow race in etcd. The resulting head now decides. `BackupTest.RestoreSucceedsIfEtcdAppliesTheWriteThatExceedsItsQuota`. |
| `restore` while the relays are merely slow | Real: after 3 s it used the backup's bindings and ended every connection. It now refuses if etcd is not current and a majority of the relays neither answer nor refuse. `test_recovery_is_refused_while_the_relays_are_silent`. |
| Edits stop for 4 to 7 s after a restore of 80,000 ports and 300,000 rules | Not measured again, and not changed. Controllers and relays must load the new policy before an edit can be checked or committed. The manual now says so. |
| Stale entries after a restore over a damaged store, or after `--other-cluster` | The same causes as [undone migrations](bugs/tools-damaged-store-restore-undoes-migrations.md) and [matching by number](bugs/tools-own-restore-keeps-foreign-bindings.md). A port without a live match gets a new binding. |
| A lagging relay, an empty backup, discarded epochs, the dry run's list | Real; each has its own entry. |
| Removed hosts return as holders | Real if the relays have restarted too; [fixed](bugs/removed-hosts-return-as-holders.md). |
| A restore restarts the 1.8 s before a migrated port's silent previous host is delisted | True, also for a failover, and unchanged. With that host paused, a new flow passed after 1.85 s; with a restore or a killed controller at 1 s, after 2.95 and 2.85 s (one run each). Packets wait only 2 s. A successor does not know when a majority of the relays got the migration, and delisting early could give a wrong verdict. |
| A restore revives revoked tokens | Real; see below. |

## Revoked tokens

A project now keeps the tokens that etcd has for it. Keeping only those that are in the backup too would lock out every project that has rotated.
A deleted project returns with the tokens in the history entry of its deletion, or with none if that has expired. A restore saves the tokens of the projects that it removes,
so that a second restore, of the right file, neither revives nor loses any. `RestoredCatalogTest.RevokedTokensStayRevoked` shows it.

For an etcd that is lost or unreadable, see [the later fix](bugs/restore-revives-token-after-etcd-loss.md).

My first version also took another cluster's projects for deleted ones, and removed their tokens. A unit test found that.
