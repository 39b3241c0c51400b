// Counts every drop by reason, and keeps each tenant's latest as samples.
#pragma once

#include <vector>

#include "switch/pipeline/ports.h"

namespace epochwall::datapath {

struct Refusal {
  DropReason reason{};
  RuleId rule{};  // The denying rule, if one matched.
};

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

  DropLog(const Context& context, PortTable& ports) : context_(context), ports_(ports) {}

  void Record(Refusal refusal, const DroppedPacket& packet = {});

  // In both, tenant 0 means the whole switch.
  DropCounts GetCounts(TenantId tenant) const;
  std::vector<DropSample> ListSamples(TenantId tenant, uint64_t after_sequence) const;

 private:
  const Context& context_;
  PortTable& ports_;
  DropCounts counts_{};
  uint64_t sequence_ = 0;
};

}  // namespace epochwall::datapath
