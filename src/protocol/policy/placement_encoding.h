// The wire form of placement.h's types. The decoders of stored types throw InvalidDelta.
#pragma once

#include <map>

#include "proto/policy.pb.h"
#include "protocol/policy/placement.h"

namespace epochwall::policy {

proto::HostPlacement EncodeHostPlacement(const HostPlacement& host_placement);
HostPlacement DecodeHostPlacement(const proto::HostPlacement& message);
proto::PlacementRecord EncodePlacementRecord(PortId port, const PlacementRecord& record);
PlacementRecord DecodePlacementRecord(const proto::PlacementRecord& message);
proto::PlacementRequest EncodePlacementRequest(const PlacementRequest& request);
PlacementRequest DecodePlacementRequest(const proto::PlacementRequest& message);

// Collects changes into one delta for each placement scope.
class PlacementDeltaBuilder {
 public:
  void AddHolders(HostNumber host, const HostPlacement& host_placement);
  // An absent `before` creates the record, and an absent `after` deletes it.
  void AddRecord(PortId port, const std::optional<PlacementRecord>& before,
                 const std::optional<PlacementRecord>& after);
  std::vector<proto::ScopeDelta> TakeDeltas();

 private:
  std::map<HostNumber, proto::ScopeDelta> deltas_;
};

}  // namespace epochwall::policy
