#include "switch/pipeline/drop_log.h"

#include <algorithm>
#include <iterator>

namespace epochwall::datapath {

std::string_view GetDropReasonName(DropReason reason) {
  static constexpr auto kNames = std::to_array<std::string_view>({
      "malformed_packet", "unknown_port",     "wrong_vm_address",   "spoofed_source",   "no_route",
      "too_big",          "policy_denied",    "connection_blocked", "no_connection",    "admission_closed",
      "lease_expired",    "quota_exceeded",   "table_full",         "restore_timeout",  "holder_timeout",
      "fragment_overlap", "fragment_timeout", "queue_full",         "malformed_tunnel", "authentication_failed",
      "network_mismatch", "former_host",
  });
  static_assert(kNames.size() == kDropReasonCount);
  return kNames.at(static_cast<size_t>(reason));
}

void DropLog::Record(Refusal refusal, const DroppedPacket& packet) {
  Tenant& tenant = ports_.GetTenant(packet.port);
  if (refusal.reason == DropReason::kTableFull) last_table_full_time_ = context_.now;
  ++counts_[static_cast<size_t>(refusal.reason)];
  ++tenant.drop_counts[static_cast<size_t>(refusal.reason)];
  if (tenant.drop_samples.size() < kSamplesPerTenant) tenant.drop_samples.emplace_back();
  tenant.drop_samples[tenant.drop_sample_count++ % kSamplesPerTenant] = {
      .sequence = ++sequence_,
      .reason = refusal.reason,
      .time = context_.wall_time,
      .tenant = tenant.id,
      .source_port = packet.source_port,
      .destination_port = packet.destination_port,
      .tuple = packet.tuple != nullptr ? std::optional(*packet.tuple) : std::nullopt,
      .rule = refusal.rule,
      .epoch = context_.GetAppliedEpoch(),
  };
}

DropCounts DropLog::GetCounts(TenantId tenant) const {
  if (tenant == TenantId{}) return counts_;
  const Tenant* found = ports_.FindTenant(tenant);
  return found != nullptr ? found->drop_counts : DropCounts{};
}

std::vector<DropSample> DropLog::ListSamples(TenantId tenant, uint64_t after_sequence) const {
  std::vector<DropSample> samples;
  for (const auto& [id, state] : ports_.tenants()) {
    if (tenant != TenantId{} && tenant != id) continue;
    std::ranges::copy_if(state.drop_samples, std::back_inserter(samples),
                         [&](const DropSample& sample) { return sample.sequence > after_sequence; });
  }
  std::ranges::sort(samples, {}, &DropSample::sequence);
  return samples;
}

}  // namespace epochwall::datapath
