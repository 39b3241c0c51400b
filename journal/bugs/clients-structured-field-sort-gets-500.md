# Sorting routers by `external_gateway_info` got 500, and four other requests got a wrong status

**Found by** an independent tester (a model).

**How it showed.** That sort got 500, the filters `external_gateway_info`, `snat_blocks` and `extra_dhcp_opts` got 200 instead of 400, and a subnet pool's create with `tenant_id` got 400.

**Cause.** An empty resource does not show which fields hold objects, and only filters had a list of them, which lacked these. The pool's create looked only for `project_id`.

**Fix.** Filters and sorting share one list, which also has `routes` and `security_group_deny_rules`. The create looks for both names.

**Test.** `AFieldThatHoldsObjectsIsNeitherAFilterNorASortKey` and `ASubnetPoolTakesTenantId`.
