# A project could put one external subnet after another into quarantine

**Found by** an independent tester (a model), as a lead.

**Symptom.** With `subnet_id`, it allocated and released its quota in each subnet in turn, and so kept the whole pool from the others.

**Cause.** The quotas count only what a project holds.

**Fix.** A project that names a subnet gets a new address only while it has fewer in quarantine than its two quotas together. It can always take its own back. Without `subnet_id` the lowest address is chosen, which is its own.

**Test.** `AProjectCannotQuarantineOneSubnetAfterAnother`.
