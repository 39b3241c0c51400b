#!/bin/bash
# Usage: build_last_release.sh DIRECTORY
# Builds the programs of release 0.1.0 in DIRECTORY/build, for tests/e2e/test_upgrade.py. Needs the Git history.
set -euo pipefail
RELEASE_COMMIT=66ecf2469ac47f1b36df3167663ec1b03ef2deff

mkdir -p "$1"
git -C "$(dirname "$0")/.." archive "$RELEASE_COMMIT" | tar --extract --directory "$1"
make -C "$1" programs CMAKE_FLAGS=-DEPOCHWALL_TESTS=OFF
