#!/usr/bin/env bash
# Checks that the simulator catches each deliberately broken variant, given its build with -DEPOCHWALL_MUTANTS=ON.
# Each runs in a profile in which at least 2% of the seeds catch it. The unbroken code passes the same seeds in the
# tests "simulator_PROFILE".
set -u
simulator=$1
exit_code=0

# Usage: check_mutants PROFILE SEED_COUNT MUTANT...
check_mutants() {
  local mutant violation
  for mutant in "${@:3}"; do
    if violation=$(EPOCHWALL_MUTANT=$mutant "$simulator" --profile "$1" --seeds "$2" --max-failures 1 |
      grep -m 1 violates); then
      echo "$mutant: $1 $violation"
    else
      echo "$mutant: NOT CAUGHT"
      exit_code=1
    fi
  done
}

check_mutants default 2000 draft_no_opening_bit mutant_per_half mutant_commit_without_majority \
  mutant_no_delivery_gate mutant_admit_on_peer_lease mutant_no_peer_leases mutant_no_stamp_adoption \
  mutant_no_revalidation mutant_cross_tenant_delivery mutant_drop_on_change mutant_no_admission_gate
check_mutants leases 500 draft_voter_root draft_snapshot_not_a_change draft_any_lease_renews \
  mutant_lease_from_arrival mutant_vote_before_catch_up mutant_no_batch_void
check_mutants recovery 1000 draft_older_wins draft_udp_not_forwarded
exit $exit_code
