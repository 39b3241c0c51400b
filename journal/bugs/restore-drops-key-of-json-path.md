# A restore dropped the key of a migration whose path ended in `.json`

**Found by** an independent tester (a model). It was a regression of [keeping keys by the request's target](restore-replay-confirms-undone-edit.md).

**Symptom.** The retry ran again and undid a later migration. A trailing slash had the same effect.

**Cause.** The restore split the recorded path itself, without the API's normalization.

**Fix.** It uses the API's parser.

**Cost.** None.

**Test.** `test_a_restore_keeps_keys_whatever_the_spelling_of_the_path`, which failed without the fix.
