#!/bin/bash
# Installs clang-tidy from conda-forge into build-tidy/. Debian's version also searches the system headers, which takes
# 3.5 times as long.
set -euo pipefail
cd "$(dirname "$0")/.."

[[ -x build-tidy/bin/clang-tidy ]] && exit 0
if ! command -v micromamba > /dev/null; then
  echo "make lint needs micromamba, which installs clang-tidy 22." >&2
  exit 1
fi
micromamba create --quiet --yes --prefix "$PWD/build-tidy" --override-channels --channel conda-forge \
  clang-tools=22.1.0 clang-22=22.1.0
