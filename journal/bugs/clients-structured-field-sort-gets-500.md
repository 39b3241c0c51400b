# Sorting routers by `external_gateway_info` gets 500, and four other requests get a wrong status (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `clients-structured-field-sort-gets-500` in tests/open_bugs.

**Class** B. **Needs** one request. **Promise** docs/api.md: an unsupported field gets 400 and "none is ignored"; all resources take `tenant_id`.

| Request | Expected | Got | Cause |
| --- | --- | --- | --- |
| `GET /v2.0/routers?sort_key=external_gateway_info&sort_dir=asc`, with two gateways | 400 | 500 | src/control/api/resources/listing.cc:39: the empty example resource has `null` there |
| the filters `external_gateway_info`, `snat_blocks`, `extra_dhcp_opts` | 400 | 200 | src/control/api/resources/list_filter.cc, `NormalizeValue`: its list of structured fields lacks them |
| a subnet pool's create with `tenant_id` alone | 201 | 400 | src/control/api/resources/resource_writes.cc:132 looks only for `project_id` |

`--control` sends the same requests with `routes`, `allowed_address_pairs` and `project_id`.

**Fix** Keep one list of structured fields for sorting and filtering, and add these three. Look for `tenant_id` too.
