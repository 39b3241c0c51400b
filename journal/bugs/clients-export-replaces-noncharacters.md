# `export` changed names and descriptions with Unicode noncharacters

**Found by** an independent tester (a model), as a lead.

**Symptom.** U+FFFF in a name that needs quotes was exported as U+FFFD, so `apply` of that file created a second group.

**Cause.** yaml-cpp's emitter replaces noncharacters in quoted text, and accepts no escape sequence.

**Fix.** `EmitText` writes a random marker and the code point, and the marker becomes `\U` afterwards.

**Test.** `InputFileTest.UnusualCharactersSurviveFormatting`.

**Related leads.** A description of only a line feed survives in that test. The 409 of `apply` at an exact quota is [fixed](apply-fails-at-exact-quota.md).
