#include "switch/pipeline/drop_log.h"

#include <algorithm>
#include <iterator>

namespace epochwall::datapath {

std::string_view GetDropReasonName(DropReason reason) {
  static constexpr auto kNames = std::to_array<std::string_view>({
      "malformed_packet", "unknown_port",          "wrong_vm_address",   "spoofed_source",     "no_route",
      "too_big",          "hop_limit_exceeded",    "policy_denied",      "connection_blocked", "no_connection",
      "admission_closed", "lease_expired",         "quota_exceeded",     "table_full",         "restore_timeout",
      "holder_timeout",   "fragment_overlap",      "fragment_timeout",   "queue_full",         "classification_limit",
      "malformed_tunnel", "authentication_failed", "replayed",           "network_mismatch",   "former_host",
      "overtaken",        "congestion_mark",       "forged_frame",       "unsupported_frame",  "link_rate_limit",
      "receive_overflow", "send_failed",           "no_device",          "no_assignment",      "no_gateway",
      "stale_packet",     "snat_ports_exhausted",  "outside_open_limit", "tuple_in_use",       "qos_limit",
      "tunnel_loss",
  });
  static_assert(kNames.size() == kDropReasonCount);
  return kNames.at(static_cast<size_t>(reason));
}

void DropLog::Record(const PacketDisposition& drop, const DroppedPacket& packet) {
  // Without a local port, only a packet from the tunnel has a `destination_port`.
  const PortId id = packet.destination_port != PortId{} ? packet.destination_port : packet.source_port;
  AddSample(packet.port != nullptr ? *packet.port->tenant
                                   : ports_.GetTenant(context_, former_ports_.FindTenant(ports_, context_, id)),
            {.reason = drop.reason,
             .source_port = packet.source_port,
             .destination_port = packet.destination_port,
             .tuple = packet.tuple != nullptr ? std::optional(*packet.tuple) : std::nullopt,
             .rule = drop.rule});
}

void DropLog::AddSample(Tenant& tenant, const DropSample& sample) {
  if (sample.reason == DropReason::kTableFull) last_table_full_time_ = context_.now;
  TenantShard& shard = tenant.shards[context_.shard_index];
  AddToCounts(shard, sample.reason, sample.packet_count);
  if (shard.drop_samples.size() < kSamplesPerTenant) shard.drop_samples.emplace_back();
  DropSample& added = shard.drop_samples[shard.drop_sample_count++ % kSamplesPerTenant] = sample;
  added.sequence = ports_.TakeDropSequence();
  added.time = context_.wall_time;
  added.tenant = tenant.id;
  added.epoch = context_.GetAppliedEpoch();
}

DropCounts DropLog::GetCounts(TenantId tenant) const {
  if (tenant == TenantId{}) return counts_;
  const Tenant* found = ports_.FindTenant(tenant);
  return found != nullptr ? found->shards[context_.shard_index].drop_counts : DropCounts{};
}

void DropLog::AppendSamples(TenantId tenant, std::vector<DropSample>& samples) const {
  for (const auto& [id, state] : ports_.tenants()) {
    // A query of all tenants cannot say which project has a number now.
    if (tenant != TenantId{} ? tenant == id : ports_.HasCounters(id, /*project_fingerprint=*/0))
      std::ranges::copy(state.shards[context_.shard_index].drop_samples, std::back_inserter(samples));
  }
}

void DropLog::KeepLatestSamples(std::vector<DropSample>& samples) {
  std::ranges::sort(samples, {}, &DropSample::sequence);
  absl::flat_hash_map<TenantId, size_t> remaining_counts;
  for (const DropSample& sample : samples) ++remaining_counts[sample.tenant];
  std::erase_if(samples,
                [&](const DropSample& sample) { return remaining_counts[sample.tenant]-- > kSamplesPerTenant; });
}

}  // namespace epochwall::datapath
