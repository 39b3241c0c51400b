# Two restores could raise the epochs past 2^53

**Found by** an independent tester (a model), as a lead.

**Symptom.** `--min-generation 512` was refused, with the undocumented exit code 105. But after 511, the next restore began generation 512, whose
epochs a JSON parser that uses doubles rounds. The API and the CLI stayed exact.

**Cause.** The option's limit left no room for later restores.

**Fix.** One restore may skip at most 64 generations. A larger value exits with 2, and changes nothing.

**Not changed.** Enough restores still reach generation 512, which the manual now says. Epochs must never repeat, so the only alternatives are to refuse a recovery, or to send
epochs as strings, which breaks every client that is exact today.

**Test.** `test_one_restore_cannot_use_up_the_generations`.
