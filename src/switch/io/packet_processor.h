// What the packet path needs from the switch that it serves.
#pragma once

#include <span>

#include "common/prefetch_list.h"
#include "switch/pipeline/io.h"
#include "switch/pipeline/reports.h"

namespace epochwall::vswitch {

class PacketProcessor {
 public:
  virtual ~PacketProcessor() = default;

  virtual void ProcessVmFrames(Instant now, std::span<const datapath::Datagram> frames) = 0;
  // Their `source` is zero: the authenticated header names the sender.
  virtual void ProcessTunnelDatagrams(Instant now, std::span<const datapath::Datagram> datagrams) = 0;
  // Called before a pass returns to the loop.
  virtual void FinishPass() = 0;

  // As LeaseSet::GetDeliveryExpiry.
  virtual Instant GetDeliveryExpiry(Epoch /*effective_epoch*/) const { return Instant::min(); }
  // As the Datapath's methods of these names.
  virtual void RecordSentPackets(std::span<const datapath::SentPackets> /*counts*/) {}
  virtual datapath::DeliveryVerdict RevalidateDelivery(const datapath::DeliveryRecord& /*record*/) { return {}; }
  virtual void ListHotMemory(PrefetchList& /*list*/) const {}
  virtual void RecordIoDrop(const datapath::IoDrop& /*drop*/) {}
};

}  // namespace epochwall::vswitch
