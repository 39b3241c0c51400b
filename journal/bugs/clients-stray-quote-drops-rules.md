# Two stray quotes made `apply` drop the rules between them

**Found by** an independent tester (a model), as a lead.

**Symptom.** One description lacked its closing quote and a later one its opening quote. The rules between them became a part of the first description.

**Cause.** YAML requires a quoted value's further lines to be indented more than its key. Neither yaml-cpp nor libyaml checks that.

**Fix.** [The syntax pass](clients-unclosed-quote-drops-rules.md) refuses a quoted value with a line that is indented no more than its block collection, or than the line on which it follows other text.

**First attempt.** It had only the second bound. Another tester (a model) passed it with a rule's first key, which turned a deny into an allow, with a value on its own line,
and with an anchor.

**Cost.** Such a line is valid inside braces that open on an earlier line, and must now be indented further.

**Not changed.** A last line that begins with `%` is ignored, as YAML prescribes for an unknown directive. Before other lines it begins a second document, which is refused.

**Test.** `InputFileTest.AStrayQuoteDoesNotCloseAValueOfAnEarlierRule`.
