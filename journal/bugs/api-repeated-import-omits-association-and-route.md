# A repeated `import neutron` omitted associations and routes

**Found by.** An independent tester (a model).

**Symptom.** It added a skipped port, but neither its floating IP's association nor a new route, and listed nothing.

**Cause.** The conversion skipped each resource whose ID the destination had.

**Fix.** The conversion compares the clouds. What is missing becomes an operation: also associations, interfaces, routes, members and QoS rules. Each other difference in an imported resource is an omission, including a rule that Neutron has deleted. The import runs the same comparison again at its end, against the same reading of Neutron, and fails on a new difference unless omissions are allowed.

**Rejected.** Overwriting a field that differs: it may have been edited here on purpose.

**Cost.** The destination is read twice, with all fields. A repeat lists the first import's lost fields again.

**Test.** `test_repeated_import_adds_what_is_missing_and_lists_other_differences`.
