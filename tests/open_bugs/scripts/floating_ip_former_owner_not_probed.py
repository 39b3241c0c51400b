"""A virtual IP's former owner migrates while the switch of another former owner is down.

Its established connection from the outside then passes nothing until its VM sends.
--control leaves that switch up. --wipe wipes the former owner's switch instead of the migration.
"""

import sys
import time

from harness.edge import IS_CONTROL, Project, Site, TcpPair, run_repro

VIRTUAL_ADDRESS = "10.0.0.200"


def check_connection():
    def claim_address(vm):
        project.call("PUT", f"/v2.0/ports/{vm.id}/claim_addresses", {"addresses": [VIRTUAL_ADDRESS]})

    with Site(6) as site:
        project = Project(site)
        network = project.create_network("10.0.0.0/24")
        project.create_router(network)
        reservation = project.create("port", network_id=network["id"], fixed_ips=[{"ip_address": VIRTUAL_ADDRESS}])
        owners = [project.create_vm(network, index, allowed_address_pairs=[{"ip_address": VIRTUAL_ADDRESS}])
                  for index in range(3)]
        for vm in owners:
            vm.run_ip(f"address add {VIRTUAL_ADDRESS}/32 dev ew{vm.port['binding:vif_details']['port_number']}")
        address = project.create_floating_ip(reservation["id"])["floating_ip_address"]
        site.wait_for_gateways()
        claim_address(owners[0])
        pair = TcpPair(site.outside, owners[0].listen_tcp(VIRTUAL_ADDRESS, 80), address)
        claim_address(owners[1])
        claim_address(owners[2])
        if not IS_CONTROL:
            site.cluster.kill_nodes("switch-1")
        time.sleep(5)
        assert pair.is_flowing()
        time.sleep(1)
        if "--wipe" in sys.argv:
            site.cluster.restart_nodes("switch-0", wipe=True)
        else:
            site.admin.update_resource("port", owners[0].id, **{"binding:host_id": "host-3"})
        time.sleep(5)
        if not pair.is_flowing(20):
            drops = {reason: count for reason, count in project.get_drop_counts().items() if count}
            pair.server.sendall(b"y")
            return f"no segment passed for 20 s; after the VM has sent, it flows: {pair.is_flowing(30)}; {drops}"


run_repro(check_connection)
