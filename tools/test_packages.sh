#!/bin/bash
# Builds a fresh clone of HEAD, and runs `epochwall demo` outside it as a non-root user from each way of installing:
# `cmake --install`, the Debian package (unpacked, so that the machine is unchanged) and the portable directory.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/..")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
chmod 755 "$work_directory"
cd "$work_directory"

git clone --quiet "file://$repository" source
make -C source package CMAKE_FLAGS=-DEPOCHWALL_TESTS=OFF
cmake --install source/build --prefix "$PWD/installed" > /dev/null
source/tools/make_portable.sh portable
dpkg-deb --field source/dist/epochwall_*.deb Package Version Depends
# Checks that the package's dependencies can be met.
apt-get install --simulate --quiet ./source/dist/epochwall_*.deb > /dev/null
dpkg-deb --extract source/dist/epochwall_*.deb unpacked
rm -rf source

as_user=()
((EUID != 0)) || as_user=(setpriv --reuid=nobody --regid=nogroup --clear-groups)
for prefix in installed unpacked/usr portable; do
  echo "--- epochwall demo from $prefix"
  "${as_user[@]}" env -i PATH=/usr/bin:/bin "$PWD/$prefix/bin/epochwall" demo
done
