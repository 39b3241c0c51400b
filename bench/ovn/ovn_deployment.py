"""OVN from Debian's packages: one unreplicated pair of databases, ovn-northd, and hosts with dummy datapaths.

Everything talks over Unix sockets in a temporary directory, and no packet is sent.
"""

import os
import subprocess
import tempfile
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import ovs.jsonrpc
import ovs.stream

from layout import RULE_PORTS, TenantLayout, get_port_address
from support.waiting import wait_until

Operation = dict[str, Any]
WAIT_TIMEOUT_MS = 120_000


class OvnDeployment:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._processes: list[subprocess.Popen[bytes]] = []
        self._thread_state = threading.local()

    def start(self, host_count: int, tenants: list[TenantLayout]) -> None:
        self._northbound = self._start_database(self._directory, "nb", "/usr/share/ovn/ovn-nb.ovsschema")
        southbound = self._start_database(self._directory, "sb", "/usr/share/ovn/ovn-sb.ovsschema")
        self._start_daemon(self._directory, "northd", "ovn-northd", f"--ovnnb-db={self._northbound}",
                           f"--ovnsb-db={southbound}")
        for index, tenant in enumerate(tenants):
            self._transact(*build_tenant_operations(index, tenant))
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda index: self._start_host(index, southbound, tenants), range(host_count)))
        self._transact({"op": "wait", "table": "Logical_Switch_Port", "timeout": WAIT_TIMEOUT_MS, "columns": ["name"],
                        "where": [["up", "excludes", True]], "until": "==", "rows": []})
        self.add_address_and_wait(0, "192.0.2.1")

    def stop(self) -> None:
        for process in self._processes:
            process.kill()
            process.wait()

    def add_address(self, tenant_index: int, address: str) -> None:
        self._transact(build_address_operation(tenant_index, address))

    def add_address_and_wait(self, tenant_index: int, address: str) -> None:
        """Do what `ovn-nbctl --wait=hv` does, without the cost of starting it."""
        results = self._transact(
            build_address_operation(tenant_index, address),
            {"op": "mutate", "table": "NB_Global", "where": [], "mutations": [["nb_cfg", "+=", 1]]},
            {"op": "select", "table": "NB_Global", "where": [], "columns": ["nb_cfg"]})
        self._transact({"op": "wait", "table": "NB_Global", "timeout": WAIT_TIMEOUT_MS, "columns": ["hv_cfg"],
                        "where": [["hv_cfg", "<", results[2]["rows"][0]["nb_cfg"]]], "until": "==", "rows": []})

    def list_process_ids(self) -> list[int]:
        assert all(process.poll() is None for process in self._processes), f"a daemon in {self._directory} has exited"
        return [process.pid for process in self._processes]

    def _transact(self, *operations: Operation) -> list[Any]:
        if not hasattr(self._thread_state, "connection"):
            error, stream = ovs.stream.Stream.open_block(ovs.stream.Stream.open(self._northbound))
            assert not error, f"cannot connect to {self._northbound}: {os.strerror(error)}"
            self._thread_state.connection = ovs.jsonrpc.Connection(stream)
        error, reply = self._thread_state.connection.transact_block(
            ovs.jsonrpc.Message.create_request("transact", ["OVN_Northbound", *operations]))
        assert not error and not any("error" in (result or {}) for result in reply.result), f"{error} {reply}"
        return list(reply.result)

    def _start_daemon(self, directory: Path, name: str, *command: str) -> None:
        variables = [f"{prefix}_{kind}DIR" for prefix in ("OVS", "OVN") for kind in ("RUN", "LOG", "DB", "SYSCONF")]
        with open(directory / f"{name}.log", "wb") as log:
            self._processes.append(subprocess.Popen(
                [*command, "-vconsole:warn", "-vsyslog:off"], stdout=log, stderr=log,
                env={**os.environ, **dict.fromkeys(variables, str(directory))}))

    def _start_database(self, directory: Path, name: str, schema: str) -> str:
        database, socket = directory / f"{name}.db", directory / f"{name}.sock"
        subprocess.run(["ovsdb-tool", "create", database, schema], check=True)
        self._start_daemon(directory, name, "ovsdb-server", str(database), f"--remote=punix:{socket}")
        wait_until(socket.exists, f"{socket} exists")
        return f"unix:{socket}"

    def _start_host(self, host_index: int, southbound: str, tenants: list[TenantLayout]) -> None:
        directory = self._directory / f"host-{host_index}"
        directory.mkdir()
        database = self._start_database(directory, "db", "/usr/share/openvswitch/vswitch.ovsschema")
        settings = {"system-id": f"host-{host_index}", "ovn-remote": southbound, "ovn-encap-type": "geneve",
                    "ovn-encap-ip": f"127.1.{host_index // 250}.{host_index % 250 + 1}"}
        command = ["ovs-vsctl", f"--db={database}", "--no-wait", "init", "--", "set", "Open_vSwitch", ".",
                   *(f"external_ids:{key}={value}" for key, value in settings.items()),
                   "--", "add-br", "br-int", "--", "set", "Bridge", "br-int", "fail_mode=secure"]
        for tenant_index, tenant in enumerate(tenants):
            for index in (index for index, host in enumerate(tenant.port_hosts) if host == host_index):
                name = f"p{tenant_index}_{index}"
                command += ["--", "add-port", "br-int", name, "--", "set", "Interface", name, "type=dummy",
                            f"external_ids:iface-id={name}"]
        subprocess.run(command, check=True)
        self._start_daemon(directory, "vswitchd", "/usr/sbin/ovs-vswitchd", database, "--enable-dummy=override",
                           "--disable-system", "--disable-system-route")
        self._start_daemon(directory, "controller", "ovn-controller", database)


def build_address_operation(tenant_index: int, address: str) -> Operation:
    return {"op": "mutate", "table": "Address_Set", "where": [["name", "==", f"a{tenant_index}"]],
            "mutations": [["addresses", "insert", address]]}


def build_tenant_operations(tenant_index: int, tenant: TenantLayout) -> list[Operation]:
    def insert_row(table: str, reference: str, **row: Any) -> Operation:
        return {"op": "insert", "table": table, "uuid-name": reference, "row": row}

    def list_references(operations: list[Operation]) -> list[Any]:
        return ["set", [["named-uuid", operation["uuid-name"]] for operation in operations]]

    addresses = [f"0a:00:00:00:{index >> 8:02x}:{index & 255:02x} {get_port_address(index)}"
                 for index in range(len(tenant.port_hosts))]
    ports = [insert_row("Logical_Switch_Port", f"port{index}", name=f"p{tenant_index}_{index}", addresses=address,
                        port_security=address) for index, address in enumerate(addresses)]
    ingress = f"outport == @g{tenant_index} && ip4"
    rules = [("to-lport", 1001, ingress, "drop"),
             ("from-lport", 1002, f"inport == @g{tenant_index} && ip4", "allow-related")]
    rules += [("to-lport", 1002, f"{ingress} && ip4.src == $a{tenant_index} && tcp.dst == {port}", "allow-related")
              for port in RULE_PORTS]
    acls = [insert_row("ACL", f"acl{index}", direction=direction, priority=priority, match=match, action=action)
            for index, (direction, priority, match, action) in enumerate(rules)]
    return [*ports, *acls,
            insert_row("Address_Set", "addresses", name=f"a{tenant_index}", addresses=["set", tenant.addresses]),
            insert_row("Logical_Switch", "network", name=f"n{tenant_index}", ports=list_references(ports)),
            insert_row("Port_Group", "group", name=f"g{tenant_index}", ports=list_references(ports),
                       acls=list_references(acls))]


@contextmanager
def run_ovn(host_count: int, tenants: list[TenantLayout]) -> Iterator[OvnDeployment]:
    with tempfile.TemporaryDirectory(prefix="epochwall-ovn-") as directory:
        deployment = OvnDeployment(Path(directory))
        try:
            deployment.start(host_count, tenants)
            yield deployment
        finally:
            deployment.stop()
