#!/bin/bash
# Unpacks Debian's Nova and Glance, with the libraries that this machine lacks, into build-nova/. Installing them would
# also install and enable udev and an iSCSI daemon, which the tests do not need.
set -euo pipefail
cd "$(dirname "$0")/.."

[[ -d build-nova ]] && exit 0
if ! command -v apt-get > /dev/null; then
  echo "This is not Debian, so the tests with Nova will be skipped." >&2
  exit 0
fi
download_directory=$(mktemp -d build-nova.XXXXXX)
trap 'rm -rf "$download_directory"' EXIT
missing_packages=$(apt-get install --simulate --no-install-recommends python3-nova python3-glance |
  awk '$1 == "Inst" && $2 ~ /^(python3-|lib)/ && $3 ~ /^\(/ { print $2 }')
(cd "$download_directory" && xargs apt-get download -qq nova-common glance-common <<< "$missing_packages")
for archive in "$download_directory"/*.deb; do dpkg-deb --extract "$archive" "$download_directory/root"; done
/usr/bin/python3 -m compileall -qq -j 0 -x /tests/ "$download_directory/root/usr/lib/python3" || true
mv "$download_directory/root" build-nova
