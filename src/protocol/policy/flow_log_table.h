// Which of a tenant's ports have their connections logged. No verdict depends on it.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "protocol/policy/model.h"

namespace epochwall::proto {
class FlowLog;
}

namespace epochwall::policy {

using LogEvents = uint8_t;
inline constexpr LogEvents kAcceptEvents = 1 << 0;
inline constexpr LogEvents kDropEvents = 1 << 1;
inline constexpr LogEvents kAllEvents = kAcceptEvents | kDropEvents;

struct FlowLog {
  uint64_t number = 0;
  std::string project_id;
  // A port is selected if it matches both. 0 matches every port.
  PortId port{};
  SecurityGroupId security_group{};
  LogEvents events = 0;
};

// Throws InvalidDelta.
FlowLog DecodeFlowLog(const proto::FlowLog& message);
void EncodeFlowLog(const FlowLog& log, proto::FlowLog& message);

// Immutable, and never empty. A tenant has few logs, so an edit builds a new table.
class FlowLogTable {
 public:
  using Changes = std::vector<std::pair<uint64_t, std::optional<FlowLog>>>;  // No value deletes.

  // `table` and the result are null for a tenant without logs.
  static std::shared_ptr<const FlowLogTable> ApplyChanges(const FlowLogTable* table, const Changes& changes);

  LogEvents GetEvents(const Port& port) const;
  const std::string& project_id() const { return logs_.begin()->second.project_id; }
  const std::map<uint64_t, FlowLog>& logs() const { return logs_; }

 private:
  LogEvents GetEvents(PortId port, SecurityGroupId group) const;

  std::map<uint64_t, FlowLog> logs_;
  absl::flat_hash_map<std::pair<PortId, SecurityGroupId>, LogEvents> events_;
};

}  // namespace epochwall::policy
