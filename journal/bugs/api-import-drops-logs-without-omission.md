# `import neutron` lost logs, a gateway's QoS policy and empty pools without an omission

**Found by.** An independent tester (a model).

**Symptom.** The import reported a complete copy.

**Cause.** It never read logs or that field, and a create replaces empty pools with the default.

**Fix.** Logs and empty pools are copied. The gateway's policy is an omission, as are firewall groups, VPNs, metering labels, subnet pools and VMs' ports on external networks. The import [ends with a comparison](api-repeated-import-omits-association-and-route.md), which finds any field that the API has changed.

**Test.** `test_import_copies_logs_and_empty_pools`.
