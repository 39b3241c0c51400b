"""Requests that wait in a paused standby until their keys may have expired."""

import http.client
import os
import signal
import ssl
import time
from collections.abc import Callable

from support.cluster import Cluster
from support.control_plane import find_active_controller

CONNECTION_COUNT = 60


def test_a_resumed_standby_executes_no_old_request(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    project = cluster.admin.create_project()
    active_name = find_active_controller(cluster)
    standby_names = [name for name in cluster.get_node_names("controller") if name != active_name]
    project.urls = ["https://" + cluster.get_node(active_name)["service_address"]]
    context = ssl.create_default_context(cafile=project.ca_file)
    body = '{"address_group": {}}'
    for name in standby_names:
        process_id = cluster.get_process_id(name)
        connections = [http.client.HTTPSConnection(cluster.get_node(name)["service_address"], context=context)
                       for _ in range(CONNECTION_COUNT)]
        for connection in connections:
            connection.connect()
        time.sleep(0.3)
        # Pausing directly after a burst leaves requests in each of the process's queues.
        for index, connection in enumerate(connections):
            connection.sock.sendall(
                f"POST /v2.0/address-groups HTTP/1.1\r\nHost: api\r\nX-Auth-Token: {project.token}\r\n"
                f"Idempotency-Key: {name}-{index}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        os.kill(process_id, signal.SIGSTOP)
        for connection in connections:
            connection.close()
    time.sleep(61)  # A key is kept for at least a minute.
    groups = project.call("GET", "/v2.0/address-groups?fields=id")
    cluster.resume_nodes(*standby_names)
    time.sleep(5)
    assert project.call("GET", "/v2.0/address-groups?fields=id") == groups


def test_the_time_in_a_paused_controllers_socket_counts_as_age(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    project = cluster.admin.create_project()
    name = min(set(cluster.get_node_names("controller")) - {find_active_controller(cluster)})
    connection = http.client.HTTPSConnection(cluster.get_node(name)["service_address"],
                                             context=ssl.create_default_context(cafile=project.ca_file))
    headers = {"X-Auth-Token": project.token}
    connection.request("GET", "/v2.0/address-groups", headers=headers)
    connection.getresponse().read()
    with cluster.keep_paused(name):
        connection.request("POST", "/v2.0/address-groups", '{"address_group": {}}', headers)
        time.sleep(52)  # Less than the server's timeout.
    assert connection.getresponse().status == 503
    connection.close()
    assert project.call("GET", "/v2.0/address-groups")["address_groups"] == []
