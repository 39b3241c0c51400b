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
- Debian 12's Ansible collection (1.10) refuses Debian 12's openstacksdk (0.101) before it sends a request, so Ansible is
  not tested.
