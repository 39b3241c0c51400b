#!/bin/bash
# Usage: count_jobs.sh CORES_PER_JOB MIB_PER_JOB
# Prints how many such jobs this machine can run at once: at least 1.
set -euo pipefail

memory_mib=$(awk '/^MemAvailable:/ { print int($2 / 1024) }' /proc/meminfo)
if read -r limit 2> /dev/null < /sys/fs/cgroup/memory.max && [[ $limit != max ]]; then
  memory_mib=$((limit >> 20 < memory_mib ? limit >> 20 : memory_mib))
fi
by_cores=$(($(nproc) / $1))
by_memory=$((memory_mib / $2))
job_count=$((by_cores < by_memory ? by_cores : by_memory))
echo $((job_count > 1 ? job_count : 1))
