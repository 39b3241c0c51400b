"""The VM of tools/build_guest.sh under QEMU, with software emulation, on a TAP device that it is given."""

import json
import os
import select
import socket
import subprocess
import time
import uuid
from contextlib import suppress
from pathlib import Path
from typing import Any

from .api import Json
from .ethernet import run_ip
from .programs import REPOSITORY
from .waiting import wait_until

GUEST_DIRECTORY = REPOSITORY / "build-guest"
# Emulation is slow on a loaded machine.
TIMEOUT = 120


def create_tap_device(name: str) -> None:
    run_ip("tuntap", "add", name, "mode", "tap", "vnet_hdr")


class QemuGuest:
    """With `is_incoming`, it waits for `migrate_to` instead of booting."""

    def __init__(self, device: str, mac_address: str, directory: Path, is_incoming: bool = False) -> None:
        self.device = device
        self._migration_address = f"unix:{directory}/{uuid.uuid4().hex[:8]}"
        self._monitor, monitor_end = socket.socketpair()
        self._monitor.settimeout(TIMEOUT)
        self._monitor_file = self._monitor.makefile()
        self.events: list[Json] = []
        self._process = subprocess.Popen(
            ["qemu-system-x86_64", "-accel", "tcg", "-m", "128", "-nodefaults", "-display", "none", "-no-reboot",
             "-serial", "stdio", "-kernel", GUEST_DIRECTORY / "vmlinuz", "-initrd", GUEST_DIRECTORY / "initramfs",
             "-append", "console=ttyS0 quiet panic=-1 no_timer_check cryptomgr.notests mitigations=off",
             "-netdev", f"tap,id=net0,ifname={device},script=no,downscript=no",
             "-device", f"virtio-net-pci,netdev=net0,mac={mac_address},romfile=",
             "-chardev", f"socket,id=monitor,fd={monitor_end.fileno()}", "-mon", "monitor,mode=control",
             *(["-incoming", self._migration_address] if is_incoming else [])],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=0,
            pass_fds=[monitor_end.fileno()])
        monitor_end.close()

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
        self._monitor_file.close()
        self._monitor.close()

    def wait_until_booted(self) -> None:
        self._read_until("GUEST_READY")
        self.run("stty -echo; PS1=")

    def run(self, command: str) -> str:
        """Return the output of a shell command."""
        assert self._process.stdin
        with suppress(BrokenPipeError):  # Reading then fails, with QEMU's last output.
            self._process.stdin.write(f"echo COMMAND_''START; {command}; echo COMMAND_''END\n".encode())
        return self._read_until("COMMAND_END").rpartition("COMMAND_START")[2].strip()

    def call_monitor(self, command: str, **arguments: Any) -> Any:
        if not self.events:  # The greeting stands for the first event.
            self.events.append(json.loads(self._monitor_file.readline()))
            self.call_monitor("qmp_capabilities")
        self._monitor.sendall(json.dumps({"execute": command, "arguments": arguments}).encode())
        while "event" in (message := json.loads(self._monitor_file.readline())):
            self.events.append(message)
        assert "return" in message, f"{command} failed: {message}"
        return message["return"]

    def migrate_to(self, destination: "QemuGuest") -> None:
        """Return once the VM runs in `destination`."""
        destination.call_monitor("query-status")  # It listens before it answers.
        self.call_monitor("migrate-set-parameters", **{"max-bandwidth": 1 << 32})
        self.call_monitor("migrate", uri=destination._migration_address)
        wait_until(lambda: destination.call_monitor("query-status")["running"], "the VM resumes", TIMEOUT)

    def _read_until(self, marker: str) -> str:
        assert self._process.stdout
        output, deadline = "", time.monotonic() + TIMEOUT
        while marker not in output:
            is_readable = select.select([self._process.stdout], [], [], max(0, deadline - time.monotonic()))[0]
            chunk = os.read(self._process.stdout.fileno(), 65536) if is_readable else b""
            assert chunk, f"the VM did not print {marker}:\n{output}"
            output += chunk.decode(errors="replace").replace("\r", "")
        return output.partition(marker)[0]
