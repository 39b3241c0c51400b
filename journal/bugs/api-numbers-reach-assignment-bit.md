# After 2^38 numbers, switches would have taken ports for assignments

**Found by** an independent tester (a model), as a lead.

**Symptom.** Not seen on a real cluster: it takes one project about a year at its rate limit.

**Cause.** Nothing bounded the counter.

**Fix.** A write that needs a number then gets 409 `NumbersExhausted`. A restore starts a new generation of numbers.

**Test.** `NoResourceGetsANumberThatSwitchesTakeForAnAssignment`.
