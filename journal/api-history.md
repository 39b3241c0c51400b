# History and idempotency keys in bounded space

## Problem

History and idempotency results record the past, but the stored state must follow the policy's size after millions of
edits. Both must survive a failover, and one tenant must not be able to erase another's.

## Where they live

Both are rows of the epoch that they describe, so they commit or vanish with it. Reading history from the log instead would
tie its retention to log trimming and need a scan of all tenants' records. The price is record size: a rule edit's record
averages 760 bytes with both.

## What expires

| Option | Why not |
| --- | --- |
| by age alone | An hour at 10,000 edits/s is 36M rows. |
| the newest N overall | One tenant's burst erases everyone's history and keys. |
| the newest N in each project | 6,000 projects with 1,000 edits each is over 2 GB, and one entry can be megabytes. |
| bytes, in each project and overall, taken from the largest holder (chosen) | |

Only the last was built. Its flaw is that a single large write makes its own project the largest holder, so its key would
expire at once, just when a timeout is most likely. Entries under a minute old are therefore kept up to three times the limits.
Keys hold the project, epoch and time, so expiry never parses a value.

In `catalog_bench`'s fleet, with rule edits at 1,000/s of virtual time, the rows total 153.3 MB after a run of 0.47M edits and
153.6 MB after one of 3.3M; peak memory is 298 and 299 MB.

## Two ways to lose a key too early

**The wall clock.** Ages were first differences of wall time. In 5 of 200,000 simulator seeds (23045, 51473, 108328, 185247,
190235) a controller's clock stepped an hour ahead, the next write expired a key seconds old, and its retry ran again. A step
of a month would have erased the history.

| Option | Why not |
| --- | --- |
| limit each step of the stored wall time | An idle day and a step look alike, so idle time would not count. |
| expire only when wall and monotonic age agree | A row dated in the future blocks its project's queue. |
| a sparse table from epoch to measured time | Leaves the keys unchanged, but needs thinning over 30 days. |
| a log clock, stored by every write and appended to the row's key (chosen) | Costs about 35 bytes a record. |

A controller resumes from the stored reading whenever another one has written. Keeping its own measurement would be wrong: the
other may have lost idle time, and its rows would look older than they are. Token expiry stays on the wall clock, because it
is a date that the caller was told and must not be extended; expired tokens are now deleted only at the limit of 32.

**The byte limit.** Past three times the limit even a new key expired. By arithmetic that was after 12 s for one project at its
default rate limit, and after 16 bulk creates of 5,000 ports, which is within the controllers' own retries. A key under a minute
old now never expires; past 128 MiB in a project or 320 MiB in all, new keyed writes get a 429. Replacing old results with
digests was rejected: a row's overhead is a third of its size, and each replacement is another row in the log.

## What a retry returns

Storing each response body is exact, but `add_addresses` on a large group answers with megabytes, and creating a project
answers with a secret. The entry holds the resources as the write left them, and the retry renders them again; lists of
children come from the current state. When the body is smaller, as with `fields=id`, the body is stored instead. A token is
derived from a stored nonce and the operator's token, so a retry can return it although no row holds it.

The key is looked up before the rate limit applies. Otherwise a retry of a committed write could get a 429, and a 4xx
promises that nothing happened.

## Rollback

An entry holds each changed resource before and after. A diff merges entries by resource number, and a rollback writes the
earliest "before" of each back as ordinary rows, with the old IDs and numbers, so deltas and the rollback's own history follow
as for any edit. The old state was consistent, so only what lies outside it needs checks: newer ports, shared groups and IDs
that another project has taken. Detaching a newer port from a group that the rollback deletes would silently cut a VM off, so
that is a 409.
