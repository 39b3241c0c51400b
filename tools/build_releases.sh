#!/bin/bash
# Usage: build_releases.sh DIRECTORY
# Builds the programs of each earlier release in DIRECTORY/VERSION/build, for the upgrade tests. Needs the Git history.
set -euo pipefail

build_release() {
  mkdir -p "$1"
  git -C "$(dirname "$0")/.." archive "$2" | tar --extract --directory "$1"
  make -C "$1" programs CMAKE_FLAGS=-DEPOCHWALL_TESTS=OFF
}

build_release "$1/0.4.0" db2537ce44d86e4e753d5dddbe5de0d86ca0da6b
build_release "$1/0.3.0" 7e6f89728fe8395c5746ceb17d93b6d5aecd69b9
build_release "$1/0.2.0" 39eb41cdc575f7f9da65924ec9d777d8d9948adf
build_release "$1/0.1.0" 66ecf2469ac47f1b36df3167663ec1b03ef2deff
