"""The systems that the suites can measure."""

from functools import partial
from pathlib import Path

from epochwall_testbed import connect_epochwall_guests, run_epochwall
from ethernet_testbed import connect_ethernet_guests, run_ethernet_hosts
from kernel_testbed import Tunnel, connect_kernel_guests, run_tuned_vxlan
from null_testbed import run_null_forwarders, run_without_switch
from ovs_testbed import connect_ovs_guests, run_open_vswitch
from suites import System
from support.programs import BUILD_DIRECTORY


def describe_epochwall(build_directory: Path = BUILD_DIRECTORY, is_polling: bool = False) -> System:
    return System(partial(run_epochwall, build_directory=build_directory, is_polling=is_polling),
                  partial(connect_epochwall_guests, build_directory=build_directory, is_polling=is_polling))


def describe_kernel(tunnel: Tunnel) -> System:
    return System(run_tuned_vxlan if tunnel == Tunnel.TUNED_VXLAN else None, partial(connect_kernel_guests, tunnel),
                  first_rate=100_000, has_workers=False)


def describe_ethernet(is_cached: bool) -> System:
    return System(partial(run_ethernet_hosts, is_cached=is_cached),
                  partial(connect_ethernet_guests, is_cached=is_cached), first_rate=100_000)


SYSTEMS = {
    "epochwall": describe_epochwall(),
    "polling": describe_epochwall(is_polling=True),
    "logged": System(partial(run_epochwall, flow_record_rate=10_000)),
    "unlimited": System(partial(run_epochwall, flow_record_rate=100_000_000)),
    "ethernet": describe_ethernet(is_cached=False),
    "cached": describe_ethernet(is_cached=True),
    "ovs": System(run_open_vswitch, connect_ovs_guests, first_rate=150_000),
    "kernel": describe_kernel(Tunnel.BRIDGED_VXLAN),
    "tuned": describe_kernel(Tunnel.TUNED_VXLAN),
    "wireguard": describe_kernel(Tunnel.WIREGUARD),
    "null": System(run_null_forwarders, first_rate=4e6),
    "loopback": System(run_without_switch, first_rate=8e6),
}
