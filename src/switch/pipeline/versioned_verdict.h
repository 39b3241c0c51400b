// The verdict for one orientation of a connection, and the epoch at which it holds.
#pragma once

#include "switch/pipeline/drop_log.h"

namespace epochwall::datapath {

struct VersionedVerdict {
  bool IsAllowed() const { return verdict.IsAllowed(); }
  // Unless IsAllowed.
  PacketDisposition GetDenial() const;

  policy::Verdict verdict;
  Epoch epoch = 0;
  // Where the remote port is at that epoch. Zero if it is unknown.
  Epoch remote_binding = 0;
  Endpoint peer;
};

// `tuple` is in the original direction.
inline policy::Flow MakeFlow(const packet::Tuple& tuple) {
  return {tuple.source, tuple.destination, tuple.protocol, tuple.ports.dst_port};
}

// At the applied epoch. `tuple` is as the VM of `port` sends it, and `remote` is null if it does not exist.
inline VersionedVerdict Classify(const Context& context, const LocalPort& port, const packet::Tuple& tuple,
                                 const policy::Port* remote, bool is_initiator, VerdictUse use = VerdictUse::kPacket) {
  const policy::Port* initiator = is_initiator ? port.policy : remote;
  const policy::Port* responder = is_initiator ? remote : port.policy;
  const policy::Flow flow = MakeFlow(is_initiator ? tuple : tuple.Reverse());
  const Epoch epoch = port.GetAppliedEpoch(context);
  if (remote == nullptr) return {{policy::VerdictReason::kPortMissing}, epoch};
  const auto compute = [&] {
    return port.tenant_shard->classifier.ComputeVerdict(context.now, *port.scope, initiator, responder, flow,
                                                        context.costly_tenants, use);
  };
  return {use != VerdictUse::kRevalidation
              ? compute()
              : context.verdicts.FindOrCompute(context.now, epoch, initiator->id, responder->id, flow, compute),
          epoch, remote->binding, context.store.GetTunnel(*remote)};
}

// Null unless `remote_port` is the number of an assignment that exists at the applied epoch.
inline const policy::Assignment* FindAssignment(const LocalPort& port, PortId remote_port) {
  return policy::IsAssignment(remote_port) ? port.scope->assignment_table().Find(ToNumber(remote_port)) : nullptr;
}

// As Classify, for a connection with the outside. `assignment` is null if it does not exist.
VersionedVerdict ClassifyExternal(const Context& context, const LocalPort& port, const packet::Tuple& tuple,
                                  const policy::Assignment* assignment, bool is_initiator, VerdictUse use);

// For the number of a port or of an assignment.
inline VersionedVerdict Classify(const Context& context, const LocalPort& port, const packet::Tuple& tuple,
                                 PortId remote_port, bool is_initiator, VerdictUse use = VerdictUse::kPacket) {
  if (policy::IsAssignment(remote_port)) [[unlikely]]
    return ClassifyExternal(context, port, tuple, FindAssignment(port, remote_port), is_initiator, use);
  return Classify(context, port, tuple, context.store.FindPort(remote_port), is_initiator, use);
}

}  // namespace epochwall::datapath
