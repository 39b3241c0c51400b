#!/bin/bash
# Usage: fetch_etcd.sh SUITE DIRECTORY
# Unpacks the etcd of another Debian release, such as trixie, as DIRECTORY/usr/bin/etcd. It installs nothing.
set -euo pipefail
suite=$1
output_directory=$(realpath -m "$2")
[[ -x $output_directory/usr/bin/etcd ]] && exit

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
mkdir -p lists/partial "$output_directory"
((EUID != 0)) || chown -R _apt .  # apt downloads as this user.
# shellcheck disable=SC2016  # apt expands the format.
mirror=$(apt-get indextargets --no-release-info --format '$(RELEASE) $(REPO_URI)' | awk '$1 !~ /-/ && !n++ {print $2}')
echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $suite main" > sources.list
options=(-qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=- -o "Dir::State::Lists=$PWD/lists"
  -o "Dir::Cache=$PWD")
apt-get "${options[@]}" update
apt-get "${options[@]}" download "etcd-server/$suite"
dpkg --extract etcd-server_*.deb "$output_directory"
