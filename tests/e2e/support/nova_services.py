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

from nova.virt import fake  # noqa: E402 (needs the registered objects)


def spawn_once_plugged(driver: Any, request_context: Any, instance: Any, *arguments: Any, **options: Any) -> None:
    """Wait for each inactive port's event, as the libvirt driver does and the fake one does not."""
    events = [("network-vif-plugged", vif["id"]) for vif in options.get("network_info", []) if not vif["active"]]
    with driver.virtapi.wait_for_instance_event(instance, events, deadline=120):
        print(f"instance {instance.uuid} waits for {len(events)} events", flush=True)
    fake.FakeDriver.spawn(driver, request_context, instance, *arguments, **options)


fake.FakeLiveMigrateDriver.spawn = spawn_once_plugged
for topic, host in [("conductor", "control"), ("scheduler", "control"), *(("compute", name) for name in sys.argv[1:])]:
    service.Service.create(binary=f"nova-{topic}", topic=topic, host=host).start()
host_mapping.discover_hosts(context.get_admin_context())
service.WSGIService("osapi_compute").start()
eventlet.event.Event().wait()
