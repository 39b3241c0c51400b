# Conformance with Neutron

The API was written from a description of Neutron's. It was then compared line by line with neutron
(2131d26f73) and neutron-lib (6cd671a8), and confirmed each suspicion against a running cluster of version 0.1.0.

Sources: `api-ref/source/v2` (parameters, tags, address groups, quotas), `extensions/securitygroup.py` and `tagging.py`,
`db/securitygroups_db.py`, `address_group_db.py` and `db_base_plugin_v2.py`, `api/api_common.py`, `ipam/utils.py`, ML2's port
security checks, neutron-lib's validators and `model_query.py`, and the protocol handling of the iptables and OVN drivers.

## Protocol 0

A deny rule with `"protocol": 0` at priority 1 left TCP allowed. Neutron's reference says that 0 means every protocol, and
its iptables driver agrees; its OVN driver matches `ip.proto == 0`, as we did. We follow the reference, because users read that.

Rules that 0.1.0 stored were the hard part:

| Option | Result |
| --- | --- |
| reinterpret 0 in the switch | Rejected. During a rolling upgrade two switches would differ on the verdict of one epoch. |
| rewrite the rows on upgrade | Rejected. An allow rule would open every protocol, with no edit by its owner. |
| keep them, and show them as `hopopt` | Chosen. What a rule shows is what it enforces. |

A policy file refuses `0` for the same reason: applying an unchanged file must not widen a rule. AWS's `"0"` is imported as
`hopopt`.

## Other mismatches

| Was | Now, as in Neutron |
| --- | --- |
| `"protocol": "any"` got a 400 | every protocol |
| a `marker` that no longer matched an indexed filter got a 400, so paging through a host's ports failed while they were migrated | the marker is only a position |
| `protocol=TCP`, `ethertype=ipv4`, `remote_ip_prefix=10.0.0.2`, and other spellings of a MAC address or CIDR matched nothing | filter values are canonicalized |
| one fixed IP had to satisfy every key of `fixed_ips` | each key may match another |
| `fields=` returned empty objects; Booleans such as `yes` and MAC addresses with dashes got a 400 | ignored; accepted |
| a rule repeated in one request was reported with the ID of a rule that was never committed | `DuplicateSecurityGroupRuleInPost` |
| a bad prefix, port or ethertype had the type `HTTPBadRequest` | Neutron's types |
| a subnet's update left its network's revision | it advances |
| the broadcast MAC address was accepted, and a null one ignored | refused; generated |

Three faults were our own. A rollback could disable port security on a port with address pairs, after which every update of
the port, a migration included, got a 409. A deleted resource that a rollback restored repeated a revision number, so a
stale `If-Match` held (found by reading; a unit test covers it). And `addresses:` or `rules:` with no value, as in a truncated policy file, emptied
the group although the manual called it an error.

These agreed: protocol names, port and ICMP ranges, ethertype conflicts, default rules, address group normalization and
status codes, pools and gateways, port security errors, tags and `If-Match`. The differences that stay are in `docs/api.md`.

## Input files

83 variants of a policy file, a prefix list and an AWS export (encodings, line ends, quoting, spacing) gave no silent
misreading. A tab, a no-break space and a Markdown fence were refused without naming the cause, and lone CRs were refused in
YAML; all four are fixed. yaml-cpp still refuses a JSON surrogate pair (`\ud83d\ude00`), with its line. A second parser for
JSON would lose the line numbers of all other errors.

## Structure

`src/api` was 80 files in one directory, and the store's `View` depended on the table of resource types, which depends on
it. It is now four directories with one direction of dependency. Logic that stood twice: a rule's initial fields, the lists of
IPv6-only protocols and of extension headers, tag errors, and bounded integer parameters. `src/client` no longer links
`src/policy`, and its rule parser no longer includes the HTTP client.
