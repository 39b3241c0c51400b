#!/bin/bash
# Usage: make_portable.sh OUTPUT_DIRECTORY [BUILD_DIRECTORY]
# Copies the programs, etcd and their shared libraries into a directory that runs from any path on an x86-64 machine
# with glibc 2.36 or newer and no other package.
set -euo pipefail
repository=$(dirname "$0")/..
output_directory=${1:?usage: make_portable.sh OUTPUT_DIRECTORY [BUILD_DIRECTORY]}
build_directory=${2:-$repository/build}

"$repository/tools/install_packages.sh" release
mkdir -p "$output_directory/bin" "$output_directory/lib"
programs=("$build_directory"/bin/epochwall*)
for program in "${programs[@]}"; do
  copy=$output_directory/bin/${program##*/}
  install --strip "$program" "$copy"
  # DT_RPATH, unlike DT_RUNPATH, also applies to the libraries' own dependencies.
  patchelf --force-rpath --set-rpath "\$ORIGIN/../lib" "$copy"
done
etcd=$(command -v etcd)
install "$etcd" "$output_directory/bin/"

# glibc must match the machine's dynamic loader, so it stays out.
ldd "${programs[@]}" | awk '$2 == "=>" && $1 !~ /^lib(c|m|dl|rt|pthread|resolv)\.so/ { print $3 }' | sort -u |
  xargs install -m 644 -t "$output_directory/lib"
echo "Wrote $(du -sh "$output_directory" | cut -f 1); run $output_directory/bin/epochwall"
