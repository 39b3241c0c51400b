#!/bin/bash
# Installs OpenTofu and the OpenStack provider, which Debian lacks, from conda-forge into build-opentofu/.
set -euo pipefail
cd "$(dirname "$0")/.."

[[ -x build-opentofu/bin/tofu ]] && exit 0
if ! command -v micromamba > /dev/null; then
  echo "micromamba is not installed, so the Terraform tests will be skipped." >&2
  exit 0
fi
micromamba create --quiet --yes --prefix "$PWD/build-opentofu" --override-channels --channel conda-forge \
  opentofu terraform-provider-openstack
