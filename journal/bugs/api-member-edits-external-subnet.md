# A project could change the subnets of an external network that it owned

**Found by** an independent tester (a model).

**Symptom.** Under Keystone an external network belongs to the admin's project. A `member` token of that project set a subnet's `allocation_pools` to one
address, and so chose its floating IP and stopped every other project's allocations. It could also delete the subnet.

**Cause.** `GetForWrite` required the operator for an external network, but not for its subnets.

**Fix.** It requires the operator for those too. Updates, tags, deletions and transactions all pass through it.

**Test.** `FloatingIpsTest.ProjectCannotChangeTheSubnetsOfAnExternalNetworkThatItOwns`.
