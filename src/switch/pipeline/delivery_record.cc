#include "switch/pipeline/delivery_record.h"

#include "switch/conntrack/lifetime.h"
#include "switch/pipeline/core.h"

namespace epochwall::datapath {

static_assert(3 * kMaxDeliveryRecordAge <= std::chrono::seconds(conntrack::kMinTimeoutSeconds));

DeliveryVerdict RevalidateDelivery(Core& core, Instant now, const DeliveryRecord& record) {
  Context& context = core.context;
  const Instant deadline = record.time + kMaxDeliveryRecordAge;
  if (now >= deadline) return {.drop_reason = DropReason::kReceiveOverflow};
  const LocalPort* const port = core.ports.Find(record.port);
  if (port == nullptr || port->binding != record.binding) return {.drop_reason = DropReason::kUnknownPort};
  if (core.deletions.MayBeDeleted(record)) return {.drop_reason = DropReason::kNoConnection};
  // The frame's stamp may be newer than this switch's policy.
  if (record.epoch < port->GetAppliedEpoch(context)) {
    if (port->tenant_shard->classifier.IsThrottled(now)) return {};
    for (const Orientations orientation : {kSourceOpened, kDestinationOpened}) {
      if ((record.orientations & orientation) != 0 &&
          !Classify(context, *port, record.key.ToTuple(), record.remote_port, orientation == kDestinationOpened)
               .IsAllowed()) {
        return {.drop_reason = DropReason::kConnectionBlocked};
      }
    }
  }
  Epoch epoch = std::max(record.epoch, port->GetAppliedEpoch(context));
  if (record.hairpin.epoch != 0) {
    const std::optional<Epoch> common_epoch = core.hairpins.RenewEpoch(now, *port, record);
    if (!common_epoch) return {.drop_reason = DropReason::kConnectionBlocked};
    epoch = std::min(epoch, *common_epoch);
  }
  const Instant expiry = context.leases.GetDeliveryExpiry(epoch);
  if (expiry <= now) return {.drop_reason = DropReason::kLeaseExpired};
  return {.expiry = std::min(expiry, deadline)};
}

}  // namespace epochwall::datapath
