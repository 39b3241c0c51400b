#!/bin/bash
# Builds a small VM for QEMU in build-guest/: Debian's cloud kernel, which is only unpacked, and BusyBox.
# The VM gets its addresses by DHCP and SLAAC, prints GUEST_READY, and runs a shell on its serial port, or the
# command that follows "--" on the kernel's command line.
set -euo pipefail
cd "$(dirname "$0")/.."

[[ build-guest/initramfs -nt tools/build_guest.sh ]] && exit 0
if ! command -v apt-get > /dev/null; then
  echo "This is not Debian, so the tests with QEMU will be skipped." >&2
  exit 0
fi
work_directory=$(mktemp -d "$PWD/build-guest.XXXXXX")
trap 'rm -rf "$work_directory"' EXIT
mkdir -p build-guest "$work_directory"/root/{bin,modules,proc,sys,dev,tmp}
output_directory=$PWD/build-guest
cd "$work_directory"

apt-get download -qq "$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends/ { print $2 }')"
dpkg-deb --extract linux-image-*.deb kernel
modules="virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci failover net_failover virtio_net"
for module in $modules; do cp "$(find kernel -name "$module.ko")" root/modules/; done
cp "$(command -v busybox)" root/bin/

cat > root/init << INIT
#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t devtmpfs devtmpfs /dev
for module in $modules; do insmod /modules/\$module.ko; done
ip link set lo up
ip link set eth0 up
udhcpc -q -t 30 -T 1 -n -s /bin/apply_lease
echo GUEST_READY
"\${@:-sh}"
poweroff -f
INIT
cat > root/bin/apply_lease << 'LEASE'
#!/bin/sh
[ "$1" = bound ] || exit 0
ip address add "$ip/$mask" dev "$interface"
[ -z "$mtu" ] || ip link set "$interface" mtu "$mtu"
[ -z "$router" ] || ip route add default via "$router"
LEASE
chmod +x root/init root/bin/apply_lease
cp kernel/boot/vmlinuz-* "$output_directory/vmlinuz"
(cd root && find . | busybox cpio -o -H newc 2> /dev/null) > initramfs
mv initramfs "$output_directory/"
