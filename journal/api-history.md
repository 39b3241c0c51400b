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
