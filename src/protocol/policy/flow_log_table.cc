#include "protocol/policy/flow_log_table.h"

#include <fmt/format.h>

#include "absl/strings/ascii.h"
#include "proto/policy.pb.h"

namespace epochwall::policy {

FlowLog DecodeFlowLog(const proto::FlowLog& message) {
  // It names a directory.
  const auto is_valid = [](char character) { return absl::ascii_isalnum(character) || character == '-'; };
  if (message.project_id().empty() || !std::ranges::all_of(message.project_id(), is_valid))
    throw InvalidDelta(fmt::format("flow_log.project_id of log {} is not letters, digits or '-'", message.number()));
  return {
      message.number(), message.project_id(), PortId{message.port()}, SecurityGroupId{message.security_group()},
      static_cast<LogEvents>((message.logs_accepts() ? kAcceptEvents : 0) | (message.logs_drops() ? kDropEvents : 0))};
}

void EncodeFlowLog(const FlowLog& log, proto::FlowLog& message) {
  message.set_number(log.number);
  message.set_project_id(log.project_id);
  message.set_port(ToNumber(log.port));
  message.set_security_group(ToNumber(log.security_group));
  message.set_logs_accepts((log.events & kAcceptEvents) != 0);
  message.set_logs_drops((log.events & kDropEvents) != 0);
}

std::shared_ptr<const FlowLogTable> FlowLogTable::ApplyChanges(const FlowLogTable* table, const Changes& changes) {
  const auto next = std::make_shared<FlowLogTable>();
  if (table != nullptr) next->logs_ = table->logs_;
  for (const auto& [number, log] : changes) {
    next->logs_.erase(number);
    if (log) next->logs_[number] = *log;
  }
  for (const auto& [number, log] : next->logs_) next->events_[{log.port, log.security_group}] |= log.events;
  return next->logs_.empty() ? nullptr : next;
}

LogEvents FlowLogTable::GetEvents(PortId port, SecurityGroupId group) const {
  const auto found = events_.find(std::pair(port, group));
  return found != events_.end() ? found->second : 0;
}

LogEvents FlowLogTable::GetEvents(const Port& port) const {
  LogEvents events = GetEvents({}, {}) | GetEvents(port.id, {});
  for (const SecurityGroupId group : port.security_groups) events |= GetEvents({}, group) | GetEvents(port.id, group);
  return events;
}

}  // namespace epochwall::policy
