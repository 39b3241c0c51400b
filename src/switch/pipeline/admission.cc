#include "switch/pipeline/admission.h"

#include "switch/pipeline/core.h"

namespace epochwall::datapath {

Readmission Readmit(Core& core, Instant now, const Admission& admission, bool requires_entry) {
  Context& context = core.context;
  const LocalPort* const port = core.ports.Find(admission.port);
  if (port == nullptr || port->binding != admission.binding) return {.refusal = DropReason::kUnknownPort};
  // The frame's stamp may be newer than this switch's policy.
  if (admission.epoch < context.GetAppliedEpoch()) {
    if (port->tenant_shard->classifier.IsThrottled(now)) return {};
    const policy::Port* const remote = context.store.FindPort(admission.remote_port);
    for (const Orientations orientation : {kSourceOpened, kDestinationOpened}) {
      if ((admission.orientations & orientation) != 0 &&
          !Classify(context, *port, admission.key.ToTuple(), remote, orientation == kDestinationOpened).IsAllowed()) {
        return {.refusal = DropReason::kConnectionBlocked};
      }
    }
  }
  conntrack::Table& table = context.table;
  const FlowSlots flow =
      table.FindFlow(*port->partition, table.Hash(*port->partition, admission.key), admission.remote_port);
  bool has_entry = false;
  for (const EntryType type : {EntryType::kSentSyn, EntryType::kReceivedSyn, EntryType::kConnection}) {
    if (flow[type] == kNoSlot) continue;
    has_entry = true;
    table.GetEntry(flow[type]).last_seen = context.pages.progress().clock;  // Timeouts count from the delivery.
  }
  if (requires_entry && !has_entry) return {.refusal = DropReason::kNoConnection};
  const Instant expiry = context.leases.GetDeliveryExpiry(std::max(admission.epoch, context.GetAppliedEpoch()));
  return expiry > now ? Readmission{.expiry = expiry} : Readmission{.refusal = DropReason::kLeaseExpired};
}

}  // namespace epochwall::datapath
