"""keepalived in Ethernet guests, and a record of the guest that gets each datagram for their virtual IP."""

import subprocess

from harness.guests import cleanup


def start_keepalived(cluster, guest, address, priority, options=""):
    """The advertisement interval is keepalived's default of 1 s."""
    path = cluster.scratch_directory / f"{guest.name}.conf"
    path.write_text(
        f"vrrp_instance test {{\ninterface eth0\nvirtual_router_id 5\n{options}\n"
        f"priority {priority}\nvirtual_ipaddress {{\n{address}\n}}\n}}\n"
    )
    process = subprocess.Popen(
        [
            "ip",
            "netns",
            "exec",
            guest.name,
            "keepalived",
            "--dont-fork",
            "--no-syslog",
            "--vrrp",
            "--use-file",
            path,
            "--pid",
            f"{path}.pid",
            "--vrrp_pid",
            f"{path}.vrrp.pid",
        ]
    )
    cleanup.callback(process.wait)
    cleanup.callback(process.terminate)
    return process


def has_address(guest, address):
    return bool(guest.run("ip", "address", "show", "to", address).stdout)
