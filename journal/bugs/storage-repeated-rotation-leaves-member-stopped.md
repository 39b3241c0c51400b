# A repeated `rotate ca` left an etcd member stopped

**Found by.** An independent tester (a model).

**Symptom.** Run again at once after an interruption, it exited with 1.

**Cause.** The member was still exiting, and so was not started.

**Fix.** The repeat first waits 5 s for members to exit.

**Test.** `test_a_rotation_continues_while_a_member_is_still_exiting`.
