"""Known issues of established connections."""

from collections.abc import Callable

from support.cluster import Cluster
from support.known_issues import check_promise, known_issue
from support.network import PrivateNetwork
from support.policy_cache import is_served_with_old_cache


@known_issue
def test_a_cut_off_switch_serves_a_large_tenant_that_its_cache_lacks(private_network: PrivateNetwork,
                                                                     start_cluster: Callable[..., Cluster]) -> None:
    addresses = [f"100.{index >> 15}.{index >> 7 & 255}.{index % 128 * 2}/32" for index in range(100_000)]
    is_served = is_served_with_old_cache(
        start_cluster(2), private_network,
        lambda tenant: tenant.api.create_resource("address_group", name="list", addresses=addresses))
    check_promise(is_served, "the connection stalled until switch-1 reached a relay")
