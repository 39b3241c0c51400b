#include "switch/pipeline/admission.h"

#include "switch/conntrack/lifetime.h"
#include "switch/pipeline/core.h"

namespace epochwall::datapath {

static_assert(3 * kMaxAdmissionAge <= std::chrono::seconds(conntrack::kMinTimeoutSeconds));

Readmission Readmit(Core& core, Instant now, const Admission& admission) {
  Context& context = core.context;
  const Instant deadline = admission.time + kMaxAdmissionAge;
  if (now >= deadline) return {.refusal = DropReason::kReceiveOverflow};
  const LocalPort* const port = core.ports.Find(admission.port);
  if (port == nullptr || port->binding != admission.binding) return {.refusal = DropReason::kUnknownPort};
  if (core.deletions.MayBeDeleted(admission)) return {.refusal = DropReason::kNoConnection};
  // The frame's stamp may be newer than this switch's policy.
  if (admission.epoch < port->GetAppliedEpoch(context)) {
    if (port->tenant_shard->classifier.IsThrottled(now)) return {};
    for (const Orientations orientation : {kSourceOpened, kDestinationOpened}) {
      if ((admission.orientations & orientation) != 0 &&
          !Classify(context, *port, admission.key.ToTuple(), admission.remote_port, orientation == kDestinationOpened)
               .IsAllowed()) {
        return {.refusal = DropReason::kConnectionBlocked};
      }
    }
  }
  Epoch epoch = std::max(admission.epoch, port->GetAppliedEpoch(context));
  if (admission.hairpin_epoch != 0) epoch = std::min(epoch, admission.hairpin_epoch);
  const Instant expiry = context.leases.GetDeliveryExpiry(epoch);
  if (expiry <= now) return {.refusal = DropReason::kLeaseExpired};
  return {.expiry = std::min(expiry, deadline)};
}

}  // namespace epochwall::datapath
