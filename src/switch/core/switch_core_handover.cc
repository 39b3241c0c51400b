// SwitchCore's part in a handover to a successor. See daemon/handover.h.
#include "proto/handover.pb.h"
#include "switch/core/switch_core.h"

namespace epochwall::vswitch {

void SwitchCore::ExportState(Instant now, proto::CoreState& state) {
  const ExclusiveAccess access(datapath_);
  // First, because it judges the shards' backlogs, which changes entries and leases.
  datapath_.ExportPendingPackets(*state.mutable_packets());
  if (!cache_writer_.is_behind()) state.set_cache_checksum(policy_->cache.checksum());
  state.set_applied_position(replication::EncodePosition(policy_->position).SerializeAsString());
  for (lease::Lease lease = leases_.GetFloor(now); lease.expiry > now; lease = leases_.GetFloor(lease.expiry)) {
    proto::CoreState::Lease& encoded = *state.add_leases();
    encoded.set_epoch(lease.epoch);
    encoded.set_remaining_nanoseconds((lease.expiry - now).count());
    encoded.set_is_from_relay(leases_.CanAdmit(lease.expiry - 1ns, lease.epoch));
  }
  state.set_unchanged_pages(datapath_.GetTable().ListUnchangedPages());
  TrackPageChanges();  // For the successor's next attempt.
}

bool SwitchCore::AdoptPosition(const proto::CoreState& state, CachedPolicy& policy) {
  proto::LogPosition position;
  if (!state.has_cache_checksum() || state.cache_checksum() != policy.cache.checksum() ||
      !position.ParseFromString(state.applied_position())) {
    return false;
  }
  policy.position = replication::DecodePosition(position);
  policy.store.AdvanceTo(position.epoch());
  return true;
}

void SwitchCore::ImportState(Instant now, Instant request_time, const proto::CoreState& state) {
  const ExclusiveAccess access(datapath_);
  for (const proto::CoreState::Lease& encoded : state.leases()) {
    leases_.Add(now, {encoded.epoch(), request_time + Duration(encoded.remaining_nanoseconds())},
                encoded.is_from_relay() ? lease::Grantor::kRelay : lease::Grantor::kPeer);
  }
  datapath_.ImportPendingPackets(MakeTime(now), state.packets());
}

}  // namespace epochwall::vswitch
