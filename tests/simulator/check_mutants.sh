#!/usr/bin/env bash
# Checks that the simulator catches each deliberately broken variant, given its build with -DEPOCHWALL_MUTANTS=ON.
# The unbroken code passes the same seeds in the test "simulator".
set -u
simulator=$1
exit_code=0
for mutant in draft_voter_root draft_no_opening_bit draft_older_wins draft_udp_not_forwarded \
  draft_snapshot_not_a_change draft_any_lease_renews mutant_lease_from_arrival mutant_per_half \
  mutant_vote_before_catch_up mutant_commit_without_majority mutant_no_delivery_gate mutant_admit_on_peer_lease \
  mutant_no_batch_void mutant_no_peer_leases mutant_no_stamp_adoption mutant_no_revalidation \
  mutant_cross_tenant_delivery mutant_drop_on_change mutant_no_admission_gate; do
  if violation=$(EPOCHWALL_MUTANT=$mutant "$simulator" --max-failures 1 | grep -m 1 violates); then
    echo "$mutant: $violation"
  else
    echo "$mutant: NOT CAUGHT"
    exit_code=1
  fi
done
exit $exit_code
