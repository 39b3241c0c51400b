#!/bin/bash
# Usage: fuzz.sh [SECONDS [NAME...]]
# Runs each tests/fuzz/NAME_fuzz.cc (default: all) for SECONDS (default 600) under libFuzzer, ASan and UBSan.
# FUZZ_SEED fixes the random seed. Logs, the growing corpus and failing inputs are left in build-fuzz/fuzz/.
set -euo pipefail
cd "$(dirname "$0")/.."
seconds=${1:-600}
names=("${@:2}")
((${#names[@]} > 0)) || mapfile -t names < <(basename -a -s _fuzz.cc tests/fuzz/*_fuzz.cc)
job_count=${JOBS:-$(tools/count_jobs.sh 1 2500)}

tools/install_packages.sh build lint
cmake -S . -B build-fuzz -G Ninja --log-level=WARNING -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 \
  -DEPOCHWALL_SANITIZE=address,undefined,fuzzer-no-link
cmake --build build-fuzz --parallel "$job_count" --target "${names[@]/%/_fuzz}"

run_fuzzer() {
  local seconds=$1 name=$2 prefix=build-fuzz/fuzz/$2
  local arguments=(-max_total_time="$seconds" -seed="${FUZZ_SEED:-0}" -timeout=60 -artifact_prefix="$prefix-")
  [[ -f tests/fuzz/$name.dict ]] && arguments+=(-dict="tests/fuzz/$name.dict")
  # An input that grows a reused fixture looks like a leak, and would start a scan. The scan at exit remains.
  grep -q reused_fixture.h "tests/fuzz/${name}_fuzz.cc" && arguments+=(-detect_leaks=0)
  mkdir -p "$prefix-corpus" "$prefix-history"
  arguments+=("$prefix-corpus")
  [[ -d tests/fuzz/corpus/$name ]] && arguments+=("tests/fuzz/corpus/$name")
  if FUZZ_HISTORY_DIRECTORY=$prefix-history "${prefix}_fuzz" "${arguments[@]}" > "$prefix.log" 2>&1; then
    echo "$name: $(tail -n 1 "$prefix.log")"
  else
    tail -n 60 "$prefix.log"
    echo "$name: FAILED, see $prefix.log"
    return 1
  fi
}
export -f run_fuzzer
printf '%s\n' "${names[@]}" | xargs -P "$job_count" -n 1 bash -c 'run_fuzzer "$@"' - "$seconds"
