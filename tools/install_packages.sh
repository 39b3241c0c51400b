#!/bin/bash
# Usage: install_packages.sh LIST...
# Installs the missing Debian packages of each packaging/LIST-packages.txt, without starting their services.
set -euo pipefail
cd "$(dirname "$0")/.."

if ! command -v dpkg-query > /dev/null; then
  echo "This is not Debian: install the equivalents of the packages in packaging/*-packages.txt yourself." >&2
  exit 0
fi

missing_packages=()
for list in "$@"; do
  while read -r package _; do
    [[ -z $package || $package == \#* ]] && continue
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2> /dev/null) == installed ]] ||
      missing_packages+=("$package")
  done < "packaging/$list-packages.txt"
done
((${#missing_packages[@]} > 0)) || exit 0

echo "Installing ${missing_packages[*]}"
as_root=()
((EUID == 0)) || as_root=(sudo)

# While this file exists, Debian's maintainer scripts start no service.
policy_file=/usr/sbin/policy-rc.d
if [[ ! -e $policy_file ]]; then
  trap '"${as_root[@]}" rm -f "$policy_file"' EXIT
  printf '#!/bin/sh\nexit 101\n' | "${as_root[@]}" tee "$policy_file" > /dev/null
  "${as_root[@]}" chmod 755 "$policy_file"
fi

"${as_root[@]}" apt-get update -qq || echo "apt-get update failed; using the existing package lists." >&2
"${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
  apt-get install -y -qq --no-install-recommends --no-remove "${missing_packages[@]}"

# Nor should the services that came with these packages start at the next boot.
if command -v systemctl > /dev/null; then
  for package in "${missing_packages[@]}"; do
    case $package in
      etcd-server | iperf3 | keepalived | nginx | openvswitch-switch | ovn-central | ovn-host | postgresql | prometheus)
        "${as_root[@]}" systemctl disable --quiet "${package%-server}" || true
        ;;
      redis-server) "${as_root[@]}" systemctl disable --quiet "$package" || true ;;
    esac
  done
fi
