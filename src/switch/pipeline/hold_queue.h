// Packets that wait for something that is on its way: a restored entry, a holder's acknowledgement, a lease or an
// epoch.
//
// A held packet is judged again from the start on each replay, and is dropped when its timeout ends or there is no
// room, so no wait ever decides a verdict. The packets of one tuple and direction stay in order. For those from a VM
// that is a matter of safety, because an entry records what the VM did last.
#pragma once

#include <list>
#include <map>

#include "absl/container/btree_set.h"
#include "absl/functional/function_ref.h"
#include "switch/pipeline/drop_log.h"

namespace epochwall::datapath {

struct HeldPacket {
  enum class Stage : uint8_t {
    kFrame,     // From a VM, before the switch knew its key. `header.sender` is the frame's source address.
    kOutbound,  // From a VM. `header` has only the source port and the L4 fields.
    kInbound,
  };

  // A frame that was held after its packet had been parsed and metered names its port in the header too.
  bool IsMeteredFrame() const { return header.source_port != PortId{}; }

  Stage stage{};
  PacketHeader header;
  uint64_t flow_hash = 0;  // For kFrame, of the source address, or of the tuple of an ambiguous ICMP packet.
  // For kOutbound. The port that it selects may change while the packet waits.
  MacAddress next_hop{};
  CoarseInstant min_arrival_time{};  // At a gateway.
  Instant arrival_time{};            // When a switch first processed it. TryHold sets it.
};

// The `flow_hash` of a frame from `source`.
inline uint64_t HashSource(Endpoint source) { return uint64_t{source.address} << 16 | source.port; }

class HoldQueue {
 public:
  using Visitor = absl::FunctionRef<void(const HeldPacket&, packet::ByteSpan)>;

  HoldQueue(const Context& context, const PortTable& ports) : context_(context), ports_(ports) {}

  // Returns false if the packet must be dropped instead, for the reason that `disposition` then has. `tenant` may be 0.
  bool TryHold(PortId port, TenantId tenant, const HeldPacket& packet, packet::ByteSpan bytes,
               PacketDisposition& disposition);
  // If an earlier packet from the VM waits with this hash, the disposition that makes another wait behind it.
  std::optional<PacketDisposition> FindEarlierWait(PortId port, HeldPacket::Stage stage, uint64_t flow_hash) const;
  // The same for an inbound packet that could pass now. What lets it pass nearly always releases the earlier ones too.
  // It overtakes one that a whole later replay has not released, such as a late duplicate from another connection.
  // `has_entry` is its PacketHeader::kHasEntry, for PacketDisposition::keeps_order.
  std::optional<PacketDisposition> PollEarlierInbound(PortId port, uint64_t flow_hash, bool has_entry = true);
  bool HasInboundFlow(PortId port, uint64_t flow_hash) const;
  // The disposition of the flow's last held packet, if it has one.
  std::optional<PacketDisposition> FindWait(PortId port, HeldPacket::Stage stage, uint64_t flow_hash) const;
  size_t CountPackets(PortId port, HeldPacket::Stage stage, uint64_t flow_hash) const;
  bool HasPackets(PortId port) const { return queues_.contains(port); }
  // When the packet that is being processed, which may be a replayed one, was first processed.
  Instant GetArrivalTime() const {
    return replayed_ != nullptr ? replayed_->packet.arrival_time : std::min(context_.now, imported_arrival_time_);
  }
  bool IsReplaying() const { return replayed_ != nullptr; }
  bool empty() const { return queues_.empty(); }

  // Something that the port's packets may be waiting for has happened.
  void RequestReplay(PortId port);
  // For a new epoch or lease. If many ports have packets, this skips those that await only their holders.
  void RequestReplayOfAll();
  // Replays a bounded number of packets.
  void ReplayIfDue(Visitor process);
  // Processes a packet that another process has held. It keeps its arrival time, and so its timeout.
  void ImportPacket(const HeldPacket& packet, packet::ByteSpan bytes, Visitor process);
  // In the order in which a datapath without held packets must process them.
  void VisitPackets(Visitor visit) const;
  Instant GetNextDeadline() const { return due_ports_.empty() ? Instant::max() : due_ports_.begin()->first; }

 private:
  // Indexed by a packet's class: 1 for PacketDisposition::may_be_denied, plus 2 for one from the outside.
  using ByteCounts = std::array<size_t, 4>;
  struct Item {
    HeldPacket packet;
    packet::Bytes bytes;
    TenantId tenant{};
    uint8_t class_index = 0;
  };
  struct Flow {
    size_t packet_count = 0;
    uint64_t last_held_pass = 0;
    PacketDisposition disposition;
    uint64_t overtaking_pass = 0;  // From this pass on, the first packet may be overtaken. 0 if none has tried.
  };
  struct Queue {
    std::list<Item> items;
    std::list<Item>::iterator cursor;  // Of the pass in progress.
    size_t remaining_count = 0;        // Likewise.
    uint64_t pass = 0;
    size_t held_again_count = 0;  // Since the last pause.
    absl::flat_hash_map<std::pair<HeldPacket::Stage, uint64_t>, Flow> flows;
    ByteCounts byte_counts{};
    uint64_t unattributed_drop_count = 0;  // Packets that found no room while the port's tenant was unknown.
    Instant due_time = Instant::max();
    Instant earliest_pass = Instant::min();
    Duration retry_interval = PacketDisposition().retry_interval;  // The shortest since the last pass began.
    bool needs_pass = false;
    bool awaits_budget = false;  // Since the last pause.
  };

  void Schedule(PortId port, Queue& queue, Instant time);
  Instant GetPollTime(PortId port, Duration retry_interval) const;
  void RemoveAtCursor(Queue& queue);
  static void RemoveFromFlow(Queue& queue, const HeldPacket& packet);
  static void UpdateReplayedPacket(Queue& queue, const HeldPacket& packet);
  void AttributeDrops(PortId id, Queue& queue) const;

  const Context& context_;
  const PortTable& ports_;
  std::map<PortId, Queue> queues_;
  absl::flat_hash_map<TenantId, ByteCounts> tenant_byte_counts_;
  absl::btree_set<std::pair<Instant, PortId>> due_ports_;
  absl::btree_set<PortId> policy_waiters_;  // Since their last pass began, these have held a packet for another reason.
  const Item* replayed_ = nullptr;
  Instant imported_arrival_time_ = Instant::max();  // During ImportPacket.
  bool is_held_again_ = false;
};

}  // namespace epochwall::datapath
