# Renewing expired certificates stopped the traffic

**Found by.** An independent tester (a model).

**Symptom.** Hosts were cut off from the last relay's reload until their own.

**Cause.** A reloaded node closed each link of its previous certificate, although an expired peer cannot open another.

**Fix.** It keeps such a link. Withdrawing the authority still closes it.

**Test.** `test_renewing_a_relay_keeps_its_links_to_expired_switches` in `tests/e2e/test_rotation_recovery.py`.
