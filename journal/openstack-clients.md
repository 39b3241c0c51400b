# The Identity API

## Problem

Terraform's OpenStack provider cannot start without an identity service, and neither can Tempest, `openstack --project` or
`openstack quota`.

## What a login returns

| Option | Assessment |
| --- | --- |
| a stored session token | Each `openstack` command would take an epoch and a row. Not built. |
| a signed session token | It needs a key that follows the rotation of the operator's token, and a second way to authenticate. Not built. |
| the secret that was presented | Chosen. A login is a read, is charged to its project, and ends when the token is deleted. |

The cost is that the result is not short-lived, and cannot carry another scope. The operator's login to a tenant's project is
therefore refused: accepting it would silently create resources in the operator's project.

## What the real clients needed

- Debian 12's `openstack quota show` and `quota set` build a Compute client first, and failed with "public endpoint for
  compute service not found". The catalog now lists one, which has an empty set of quotas.
- The provider refuses a token without a project ("cannot use AllowReauth"). `clouds.yaml` names the project. `openrc`
  cannot, because users replace `OS_TOKEN` with a project's, so it sets `OS_ALLOW_REAUTH=false`.
- The provider's quota resource always sends `floatingip`, `rbac_policy`, `router` and `subnetpool`, so they are stored.
- Tempest matches Neutron's phrases in errors about port ranges, ethertypes and overlapping subnets. The messages now
  contain them, beside the fields and values.
- Tempest seemed to hang: run serially, it had not finished after ten minutes. It sleeps 10 s at each deletion of a subnet, so
  the test runs it on many workers.
- Debian 12's Ansible collection (1.10) refuses Debian 12's openstacksdk (0.101) before it sends a request. The test uses
  conda-forge's pair, `openstack.cloud` 2.5 and openstacksdk 4.10.

## More suites

| Suite | Finding | Outcome |
| --- | --- | --- |
| Ansible | `quota` with `state: absent` first deletes the Compute quotas, and got a 404 | accepted |
| Ansible | `port` reports a change on every run if a fixed IP lacks `subnet_id` | the module compares whole items; not ours |
| neutron-tempest-plugin | a full last page had no `next` link, and an empty page no links | as in Neutron. A page also ends without searching for one more match. |
| the same | a repeated group on a port was accepted; a port's update did not re-create `default`; the wording for conflicting `project_id` and `tenant_id`; tags in a bulk create were not advertised | as in Neutron |
| the same | it expects a 400 for an address without a prefix length and for another project's ID, any host name, rules owned by another project than their group's, and rules on IPv6 extension headers | 7 tests; kept, and listed in `docs/api.md` |
| the same | five quota tests create as many resources as the default quota, and the first had not finished after 200 s | not run |
| openstackclient's functional tests | `--no-default` sends `is_default: false` | accepted |
| those, and openstacksdk's | the other failures that were examined need shared, external or provider networks, stateless groups, service types or DevStack's projects. openstacksdk's set-up lists Compute flavors, which was stubbed for the run. | out of scope |
| Tempest's Identity tests | 6 of 15 fail: `/` is Neutron's version list (2), expiry is in whole seconds, the project's first token is listed as a credential, and a login issues no separate token (2) | kept |
