"""Usage: nova_services.py HOST...

Runs Nova's API, conductor, scheduler and a compute service for each HOST in one process, which needs no message broker.
"""

import nova.monkey_patch  # noqa: F401 (must precede the other imports)

import sys
from typing import Any

import eventlet
from nova import conf, config, context, objects, service
from nova.objects import host_mapping
from oslo_log import log

objects.register_all()
config.parse_args(["nova", "--config-file", "nova.conf"])
log.setup(conf.CONF, "nova")

from nova.objects import migrate_data  # noqa: E402
from nova.virt import fake  # noqa: E402 (needs the registered objects)


def spawn_once_plugged(driver: Any, request_context: Any, instance: Any, *arguments: Any, **options: Any) -> None:
    """Wait for each inactive port's event, as the libvirt driver does and the fake one does not."""
    events = [("network-vif-plugged", vif["id"]) for vif in options.get("network_info", []) if not vif["active"]]
    with driver.virtapi.wait_for_instance_event(instance, events, deadline=120):
        print(f"instance {instance.uuid} waits for {len(events)} events", flush=True)
    fake.FakeDriver.spawn(driver, request_context, instance, *arguments, **options)


def check_destination(driver: Any, request_context: Any, instance: Any, *arguments: Any, **options: Any) -> Any:
    """Put `os_vif_delegation` into each binding's profile, as the libvirt driver does."""
    data = fake.FakeDriver.check_can_live_migrate_destination(driver, request_context, instance, *arguments, **options)
    data.vifs = migrate_data.VIFMigrateData.create_skeleton_migrate_vifs(instance.get_network_info())
    for vif in data.vifs:
        vif.supports_os_vif_delegation = True
    return data


fake.FakeLiveMigrateDriver.spawn = spawn_once_plugged
fake.FakeLiveMigrateDriver.check_can_live_migrate_destination = check_destination
for topic, host in [("conductor", "control"), ("scheduler", "control"), *(("compute", name) for name in sys.argv[1:])]:
    service.Service.create(binary=f"nova-{topic}", topic=topic, host=host).start()
host_mapping.discover_hosts(context.get_admin_context())
service.WSGIService("osapi_compute").start()
eventlet.event.Event().wait()
