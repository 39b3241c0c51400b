// Counts every drop of one Context by reason, and keeps each tenant's latest as samples.
#pragma once

#include <vector>

#include "switch/pipeline/former_ports.h"
#include "switch/pipeline/packet_disposition.h"

namespace epochwall::datapath {

// What is known of a dropped packet.
struct DroppedPacket {
  const LocalPort* port = nullptr;  // Whose tenant is charged.
  PortId source_port{};
  PortId destination_port{};
  const packet::Tuple* tuple = nullptr;
};

// For a datagram that is not authentic, or whose packet cannot be parsed.
inline DropReason GetTunnelDropReason(packet::TunnelDatagram::Kind kind) {
  using Kind = packet::TunnelDatagram::Kind;
  if (kind == Kind::kReplayed) return DropReason::kReplayed;
  return kind == Kind::kForged ? DropReason::kAuthenticationFailed : DropReason::kMalformedTunnel;
}

class DropLog {
 public:
  static constexpr size_t kSamplesPerTenant = 64;

  DropLog(const Context& context, PortTable& ports) : context_(context), ports_(ports) {}

  void AddFormerPort(const LocalPort& port) { former_ports_.Add(port); }
  void Record(const PacketDisposition& drop, const DroppedPacket& packet = {});
  // As Record, without a sample.
  void CountDrop(DropReason reason, const LocalPort& port) { AddToCounts(*port.tenant_shard, reason, 1); }
  // Sets the sample's sequence, time and epoch. A tenant that has had no port here becomes 0.
  void RecordSample(const DropSample& sample) { AddSample(ports_.GetTenant(context_, sample.tenant), sample); }

  bool HasRecentTableFullDrop() const { return context_.now < last_table_full_time_ + 1min; }
  // Both are for the control thread. Tenant 0 means all tenants.
  DropCounts GetCounts(TenantId tenant) const;
  void AppendSamples(TenantId tenant, std::vector<DropSample>& samples) const;
  // Sorts `samples`, oldest first, and keeps kSamplesPerTenant of each tenant.
  static void KeepLatestSamples(std::vector<DropSample>& samples);

 private:
  void AddToCounts(TenantShard& shard, DropReason reason, uint64_t packet_count) {
    counts_[static_cast<size_t>(reason)] += packet_count;
    shard.drop_counts[static_cast<size_t>(reason)] += packet_count;
  }
  void AddSample(Tenant& tenant, const DropSample& sample);

  const Context& context_;
  PortTable& ports_;
  FormerPorts former_ports_;
  DropCounts counts_{};
  Instant last_table_full_time_ = Instant::min();
};

}  // namespace epochwall::datapath
