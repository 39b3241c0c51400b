# Small edits during a preload fenced the host at its end

**Found by** an independent tester (a model).

**Symptom.** A group got ten edits of 3.5 kB a second during its preload of 12 s at 1 Mbit/s. Then a neighbour's connection stopped for up to 2 s.

**Cause.** The installing update carried every delta since the snapshot, and later epochs waited for it.

**Fix.** The last piece has at most 16 KiB. Before it is sent, the deltas since the snapshot are appended to the preload if they exceed 16 KiB, up to eight times.
A cached snapshot already ended in such deltas, so a switch of 0.2.0 reads them.

**Cost.** Most preloads have one more piece. Edits during the build, or after the eighth round, still arrive in the installing update.

**Test.** `SmallEditsDuringAPreloadLetNoLeaseLapseOnASlowLink`.
