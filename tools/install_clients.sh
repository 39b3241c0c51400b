#!/bin/bash
# Installs OpenStack clients from conda-forge into build-clients/. Debian 12 lacks OpenTofu and its provider, and its
# Ansible collection does not support its openstacksdk.
set -euo pipefail
cd "$(dirname "$0")/.."

[[ -x build-clients/bin/tofu && -x build-clients/bin/ansible-playbook ]] && exit 0
if ! command -v micromamba > /dev/null; then
  echo "micromamba is not installed, so the Terraform and Ansible tests will be skipped." >&2
  exit 0
fi
micromamba create --quiet --yes --prefix "$PWD/build-clients" --override-channels --channel conda-forge \
  opentofu terraform-provider-openstack ansible openstacksdk
