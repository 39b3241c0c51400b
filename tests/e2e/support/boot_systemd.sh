#!/bin/bash
# Usage: boot_systemd.sh ROOT
# Becomes systemd in ROOT, which has its own /etc, /var and /usr/local and a read-only view of the machine's /usr.
# Run it as process 1 of new PID, mount, network and cgroup namespaces.
set -euo pipefail
((BASHPID == 1))
mount --bind "$1" "$1"
cd "$1"
mkdir -p dev etc local old_root proc root run sys tmp usr var/tmp
ln -s usr/bin usr/sbin usr/lib usr/lib64 .
echo root:x:0:0::/root:/bin/sh > etc/passwd
echo root:x:0: > etc/group
cp /etc/os-release etc
systemd-id128 new > etc/machine-id

mount --bind -o ro /usr usr
mount --bind local usr/local
mount -t proc proc proc
mount --bind -o ro proc/sys proc/sys
for directory in dev run sys; do mount -t tmpfs -o mode=755 tmpfs "$directory"; done
mkdir -p sys/fs/cgroup
mount -t cgroup2 cgroup2 sys/fs/cgroup
cp -a /dev/null /dev/zero /dev/random /dev/urandom dev

# Of the machine's own units, only the journal starts.
for directory in usr/lib/systemd/system/*.wants usr/lib/systemd/system-generators; do
  mount -t tmpfs tmpfs "$directory"
done
ln -s ../systemd-journald.service usr/lib/systemd/system/sysinit.target.wants

pivot_root . old_root
umount --lazy /old_root
exec env -i container=epochwall-test setpriv --bounding-set=-sys_time,-sys_module,-sys_rawio,-mknod \
  /usr/lib/systemd/systemd --system --unit=basic.target
