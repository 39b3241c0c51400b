#!/bin/bash
# Unpacks Debian's Nova, Glance and Neutron, with the libraries that this machine lacks, into build-openstack/.
# Installing them would also install and enable udev and an iSCSI daemon, which the tests do not need.
set -euo pipefail
cd "$(dirname "$0")/.."

[[ -d build-openstack ]] && exit 0
if ! command -v apt-get > /dev/null; then
  echo "This is not Debian, so the tests with Nova and Neutron will be skipped." >&2
  exit 0
fi
download_directory=$(mktemp -d build-openstack.XXXXXX)
trap 'rm -rf "$download_directory"' EXIT
missing_packages=$(apt-get install --simulate --no-install-recommends python3-nova python3-glance python3-neutron |
  awk '$1 == "Inst" && $2 ~ /^(python3-|lib)/ && $3 ~ /^\(/ { print $2 }')
(cd "$download_directory" && xargs apt-get download -qq nova-common glance-common neutron-common <<< "$missing_packages")
for archive in "$download_directory"/*.deb; do dpkg-deb --extract "$archive" "$download_directory/root"; done
/usr/bin/python3 -m compileall -qq -j 0 -x /tests/ "$download_directory/root/usr/lib/python3" || true
mv "$download_directory/root" build-openstack
