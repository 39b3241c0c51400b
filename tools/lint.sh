#!/bin/bash
# Usage: lint.sh BUILD_DIRECTORY JOB_COUNT
# Runs every formatter and linter on the tracked files, and fails if any of them does.
set -uo pipefail
cd "$(dirname "$0")/.." || exit
build_directory=$1
job_count=$2
failed_checks=()

# Usage: check_files PATHSPEC... -- XARGS_ARGUMENT...
check_files() {
  local pathspecs=()
  while [[ $1 != -- ]]; do
    pathspecs+=("$1")
    shift
  done
  shift
  git ls-files -z "${pathspecs[@]}" | xargs -0 --no-run-if-empty "$@" || failed_checks+=("$*")
}

check_files '*.cc' '*.h' '*.proto' -- clang-format-19 --dry-run --Werror
check_files '*.py' -- /usr/bin/python3 -m flake8
# Each directory is a program of its own, with its own import path.
for pathspec in 'bench/*.py' 'tools/*.py' 'tests/e2e/*.py' 'tests/audit/*.py' 'tests/mutants/*.py'; do
  check_files "$pathspec" -- /usr/bin/python3 -m mypy --scripts-are-modules
done
check_files '*.sh' .ci/run -- shellcheck
tools/check_dependencies.py || failed_checks+=(tools/check_dependencies.py)
tests/mutants/run.py check || failed_checks+=(tests/mutants/run.py)

# clang-tidy needs the generated headers.
cmake --build "$build_directory" --parallel "$job_count" --target epochwall_proto > /dev/null || exit
check_files '*.cc' -- -P "$job_count" -n 1 build-tidy/bin/clang-tidy -p "$build_directory" --quiet \
  --extra-arg=-Wno-unknown-warning-option --extra-arg=-fno-caret-diagnostics

for check in "${failed_checks[@]}"; do echo "Failed: $check" >&2; done
((${#failed_checks[@]} == 0))
