// A connection's verdict as one end sees it: its own, or the other end's if that is newer.
#pragma once

#include "switch/conntrack/key.h"
#include "switch/pipeline/drop_log.h"
#include "switch/pipeline/ports.h"

namespace epochwall::datapath {

struct Judgement {
  bool IsAllowed() const { return verdict.IsAllowed(); }
  // For a denial.
  Refusal GetRefusal() const;

  policy::Verdict verdict;
  Epoch epoch = 0;
  Endpoint peer;  // The remote port's switch; zero if the port is unknown or unbound.
};

// `tuple` is in the original direction.
inline policy::Flow MakeFlow(const packet::Tuple& tuple) {
  return {tuple.source, tuple.destination, tuple.protocol, tuple.ports.dst_port};
}

// At the applied epoch. `port` is bound, `tuple` is as its VM sends it, and `remote` is null if it does not exist.
inline Judgement Judge(const Context& context, const LocalPort& port, const packet::Tuple& tuple,
                       const policy::Port* remote, bool is_initiator) {
  const policy::Port* initiator = is_initiator ? port.policy : remote;
  const policy::Port* responder = is_initiator ? remote : port.policy;
  const policy::Flow flow = MakeFlow(is_initiator ? tuple : tuple.Reverse());
  Judgement result{policy::ComputeVerdict(initiator, responder, flow), context.GetAppliedEpoch()};
  if (remote == nullptr) return result;
  result.peer = remote->host->tunnel;
  if (EPOCHWALL_IS_MUTANT("mutant_per_half") && result.verdict.reason >= policy::VerdictReason::kNoEgressRule) {
    const auto direction = is_initiator ? policy::Direction::kEgress : policy::Direction::kIngress;
    result.verdict = policy::ComputeHalfVerdict(direction, *initiator, *responder, flow);
  }
  return result;
}

inline bool IsStampAdopted(Epoch stamp, Epoch own_epoch) {
  return stamp > own_epoch && !EPOCHWALL_IS_MUTANT("mutant_no_stamp_adoption") &&
         !EPOCHWALL_IS_MUTANT("mutant_per_half");
}

// Combines `own` with the fact, stated by `sender`, that the connection is allowed at `stamp`.
Judgement ApplyStamp(const Judgement& own, Epoch stamp, Endpoint sender);

}  // namespace epochwall::datapath
