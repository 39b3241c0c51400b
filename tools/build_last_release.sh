#!/bin/bash
# Usage: build_last_release.sh DIRECTORY [VERSION]
# Builds the programs of a release (default: 0.1.0) in DIRECTORY/build, for the upgrade tests. Needs the Git history.
set -euo pipefail
declare -A RELEASE_COMMITS=(
  [0.1.0]=66ecf2469ac47f1b36df3167663ec1b03ef2deff
  [0.2.0]=39eb41cdc575f7f9da65924ec9d777d8d9948adf
)
RELEASE_COMMIT=${RELEASE_COMMITS[${2:-0.1.0}]}

mkdir -p "$1"
git -C "$(dirname "$0")/.." archive "$RELEASE_COMMIT" | tar --extract --directory "$1"
make -C "$1" programs CMAKE_FLAGS=-DEPOCHWALL_TESTS=OFF
