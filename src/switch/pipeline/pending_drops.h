// Datagrams that could not open a flow, and were sent in case the other end retains one. They are drops only if that
// end has no entry either, or does not answer.
#pragma once

#include <map>

#include "switch/pipeline/drop_log.h"

namespace epochwall::datapath {

class PendingDrops {
 public:
  PendingDrops(const Context& context, PortTable& ports, DropLog& drops)
      : context_(context), ports_(ports), drops_(drops) {}

  // `verdict` allows the flow. Past the port's limit, further flows share one record.
  void AddDatagram(const LocalPort& port, PortId remote_port, const conntrack::Key& key, DropReason reason,
                   const policy::Verdict& verdict);
  // For one of the flow's datagrams.
  void ResolveDatagram(PortId port, PortId remote_port, const conntrack::Key& key, bool is_dropped);
  // For all of them, once the other end is known to retain the flow.
  void ResolveRetainedFlow(PortId port, PortId remote_port, const conntrack::Key& key);
  // The flows whose reports are overdue. `visit` must not change this object.
  void VisitOverdueFlows(absl::FunctionRef<void(PortId port, PortId remote_port, const conntrack::Key&)> visit) const;
  void CountUnanswered();

 private:
  using FlowId = std::pair<PortId, conntrack::Key>;  // The remote port, and the local port's key.
  struct Flow {
    TenantId tenant{};  // The port may be gone when the drop is counted.
    uint64_t project_fingerprint = 0;
    FlowId id;  // In the shared record, that of the first datagram.
    DropReason reason{};
    policy::Verdict verdict;
    Instant deadline;
    size_t datagram_count = 0;
  };

  void CountDrops(PortId port_id, const FlowId& id, const Flow& flow, size_t count);

  const Context& context_;
  PortTable& ports_;
  DropLog& drops_;
  std::map<PortId, absl::flat_hash_map<FlowId, Flow>> flows_;
};

}  // namespace epochwall::datapath
