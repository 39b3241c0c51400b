#include "switch/io/send_queue.h"

#include <algorithm>
#include <bit>

namespace epochwall::vswitch {
namespace {

// With the tunnel header: acknowledgements and small requests; the classic 576-byte datagram; full-sized packets.
constexpr uint32_t kSmallClassBytes = 256;
constexpr uint32_t kMediumClassBytes = 768;
// Padding this many packets up to the next class is cheaper than a message of their own.
constexpr size_t kMaxPromotedPacketCount = 4;
constexpr size_t kFlowSlotCount = 16384;
constexpr size_t kBatchBytesPerDestination = 32 << 10;
constexpr size_t kMinBatchBytes = 256 << 10;
constexpr size_t kMaxBatchBytes = 1 << 20;

}  // namespace

SendQueue::SendQueue(const FileDescriptor& socket, size_t max_segment_size, DeliveryGuard* guard)
    : sender_(socket, max_segment_size, guard), flow_classes_(kFlowSlotCount) {}

bool SendQueue::IsFull() const {
  return arena_.GetUsedByteCount() >=
         std::clamp(recent_group_count_ * kBatchBytesPerDestination, kMinBatchBytes, kMaxBatchBytes);
}

void SendQueue::Flush() {
  if (packets_.empty()) return;
  GroupPackets();
  sender_.SetDeadline(deadline_);
  for (const Group& group : groups_) {
    SendGroup(group);
    group_slots_[group.slot_index] = 0;
  }
  sender_.Flush();
  recent_group_count_ = std::max(groups_.size(), recent_group_count_ * 7 / 8);
  groups_.clear();
  packets_.clear();
  arena_.Reset();
  deadline_ = Instant::max();
}

void SendQueue::GroupPackets() {
  if (group_slots_.size() < 2 * packets_.size()) group_slots_.resize(std::bit_ceil(2 * packets_.size()));
  Group* group = nullptr;
  for (uint32_t index = 0; index < packets_.size(); ++index) {
    const Packet& packet = packets_[index];
    if (group == nullptr || group->destination != packet.destination) group = &FindOrAddGroup(packet.destination);
    List& list = group->classes[AssignClass(packet)];
    (list.count++ == 0 ? list.first : packets_[list.last].next) = index;
    list.last = index;
  }
}

SendQueue::Group& SendQueue::FindOrAddGroup(Endpoint destination) {
  const uint64_t key = uint64_t{destination.address} << 16 | destination.port;
  const uint32_t mask = group_slots_.size() - 1;
  for (uint32_t slot_index = (key * 0x9e3779b97f4a7c15) >> 40 & mask;; slot_index = (slot_index + 1) & mask) {
    uint32_t& slot = group_slots_[slot_index];
    if (slot == 0) {
      groups_.push_back({destination, slot_index});
      slot = groups_.size();
    }
    if (groups_[slot - 1].destination == destination) return groups_[slot - 1];
  }
}

uint8_t SendQueue::AssignClass(const Packet& packet) {
  const uint8_t own_class = packet.size > sender_.max_segment_size()
                                ? kClassCount - 1
                                : (packet.size > kSmallClassBytes) + (packet.size > kMediumClassBytes);
  uint8_t& flow_class = flow_classes_[packet.flow_hash % kFlowSlotCount];
  flow_class = std::max(flow_class, own_class);
  return flow_class;
}

void SendQueue::SendGroup(const Group& group) {
  for (const List& list : group.classes) {
    if (list.count == 0) continue;
    if (run_length_ > kMaxPromotedPacketCount) SendRun(group.destination);
    for (uint32_t index = list.first; index != kNoPacket; index = packets_[index].next) {
      AddToRun(packets_[index]);
      flow_classes_[packets_[index].flow_hash % kFlowSlotCount] = 0;
    }
  }
  SendRun(group.destination);
}

void SendQueue::AddToRun(const Packet& packet) {
  const size_t segment_size = std::max<size_t>(run_segment_size_, packet.size);
  if (run_length_ >= sender_.max_segment_count() || segment_size > sender_.max_segment_size() ||
      segment_size * (run_length_ + 1) > UdpSender::kMaxMessageBytes) {
    SendRun(packet.destination);
  }
  run_[run_length_++] = {packet.data, packet.size};
  run_segment_size_ = std::max<size_t>(run_segment_size_, packet.size);
}

void SendQueue::SendRun(Endpoint destination) {
  if (run_length_ > 0) sender_.Add(destination, std::span(run_).first(run_length_), run_segment_size_);
  run_length_ = 0;
  run_segment_size_ = 0;
}

}  // namespace epochwall::vswitch
