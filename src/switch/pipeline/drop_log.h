// Counts every drop of one Context by reason, and keeps each tenant's latest as samples.
#pragma once

#include <vector>

#include "switch/pipeline/former_ports.h"

namespace epochwall::datapath {

struct Refusal {
  DropReason reason{};
  RuleId rule{};               // The denying rule, if one matched.
  Duration timeout{};          // The packet may wait this long, from its arrival, before it is dropped.
  bool may_be_denied = false;  // It would be denied as a new connection, so it waits apart from allowed packets.
  Duration retry_interval = replica::ReplicatedPort::kAwaitInterval;  // Unless an event causes a replay sooner.
  bool may_be_overtaken = false;  // By its VM's later segments without the SYN flag.
  bool awaits_budget = false;     // Its tenant may lack time for verdicts, or room in its window of owner queries.
};

inline constexpr Duration kMaxWait = 2s;
// For what one round trip brings.
inline constexpr Duration kAnswerTimeout = 250ms;
inline constexpr Refusal kRestoreWait{.reason = DropReason::kRestoreTimeout, .timeout = kMaxWait};
inline constexpr Refusal kClassifierWait{.reason = DropReason::kClassificationLimit,
                                         .timeout = kMaxWait,
                                         .may_be_denied = true,
                                         .retry_interval = 2ms,
                                         .awaits_budget = true};
inline constexpr Refusal kHolderWait{.reason = DropReason::kHolderTimeout, .timeout = kMaxWait};

// What is known of a dropped packet.
struct DroppedPacket {
  const LocalPort* port = nullptr;  // Whose tenant is charged.
  PortId source_port{};
  PortId destination_port{};
  const packet::Tuple* tuple = nullptr;
};

class DropLog {
 public:
  static constexpr size_t kSamplesPerTenant = 64;

  DropLog(const Context& context, PortTable& ports, const FormerPorts& former_ports)
      : context_(context), ports_(ports), former_ports_(former_ports) {}

  void Record(Refusal refusal, const DroppedPacket& packet = {});
  // Sets the sample's sequence, time and epoch. A tenant that has had no port here becomes 0.
  void RecordSample(const DropSample& sample) { AddSample(ports_.GetTenant(sample.tenant), sample); }

  bool HasRecentTableFullDrop() const { return context_.now < last_table_full_time_ + 1min; }
  // In both, tenant 0 means all tenants.
  DropCounts GetCounts(TenantId tenant) const;
  // Of all contexts.
  static std::vector<DropSample> ListSamples(const PortTable& ports, TenantId tenant, uint64_t after_sequence);

 private:
  void AddSample(Tenant& tenant, const DropSample& sample);

  const Context& context_;
  PortTable& ports_;
  const FormerPorts& former_ports_;
  DropCounts counts_{};
  Instant last_table_full_time_ = Instant::min();
};

}  // namespace epochwall::datapath
