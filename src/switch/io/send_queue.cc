#include "switch/io/send_queue.h"

#include <algorithm>
#include <bit>

#include "switch/io/flow_class.h"

namespace epochwall::vswitch {
namespace {

// With the tunnel header: acknowledgements and small requests; the classic 576-byte datagram; full-sized packets.
constexpr uint32_t kSmallClassBytes = 256;
constexpr uint32_t kMediumClassBytes = 768;
// Padding this many packets up to the next class is cheaper than a message of their own.
constexpr size_t kMaxPromotedPacketCount = 4;
constexpr size_t kGroupsPerTimeCheck = 16;
constexpr size_t kFlowSlotsPerPacket = 8;
constexpr size_t kMaxFlowSlotCount = 16384;
constexpr size_t kBatchBytesPerDestination = 32 << 10;
constexpr size_t kMinBatchBytes = 256 << 10;
constexpr size_t kMaxBatchBytes = 1 << 20;

}  // namespace

SendQueue::SendQueue(const FileDescriptor& socket, Options options)
    : socket_(&socket),
      options_(std::move(options)),
      sender_(options_.max_segment_size, options_.guard, std::bind_front(&SendQueue::ReportMessage, this)) {}

bool SendQueue::IsFull() const {
  return arena_.GetUsedByteCount() >=
         std::clamp(recent_group_count_ * kBatchBytesPerDestination, kMinBatchBytes, kMaxBatchBytes);
}

// Packets that are reserved between two slices are grouped once the earlier ones have left.
void SendQueue::FlushUntil(Instant end_time) {
  if (packets_.empty()) return;
  while (sent_group_count_ < groups_.size() || grouped_packet_count_ < packets_.size()) {
    if (sent_group_count_ == groups_.size()) GroupPackets();
    SendGroup(groups_[group_order_[sent_group_count_++] & UINT32_MAX]);
    if (end_time == Instant::max() || sent_group_count_ % kGroupsPerTimeCheck != 0) continue;
    sender_.Flush();
    if (BootClock::now() >= end_time) return;
  }
  sender_.Flush();
  packets_.clear();
  send_order_.clear();
  grouped_packet_count_ = reported_packet_count_ = 0;
  arena_.Reset();
}

uint32_t SendQueue::GetSocketKey(const Packet& packet) const {
  if (!options_.select_socket) return 0;
  const uint32_t key = packet.tag * kFlowClassCount;
  const packet::ByteSpan datagram(packet.data, packet.size);
  return key + (packet::HasInnerPacket(datagram) ? GetTunnelFlowClass(datagram) : 0);
}

[[gnu::flatten]] void SendQueue::GroupPackets() {
  groups_.clear();
  sent_group_count_ = 0;
  // A small batch touches only the tables' first cache lines.
  min_classes_.resize(std::min(std::bit_ceil(kFlowSlotsPerPacket * packets_.size()), kMaxFlowSlotCount));
  group_slots_.resize(std::bit_ceil(2 * packets_.size()));
  Group* group = nullptr;
  for (uint32_t index = std::exchange(grouped_packet_count_, packets_.size()); index < packets_.size(); ++index) {
    Packet& packet = packets_[index];
    if (options_.copies_ecn) packet.ecn = packet::GetOuterEcn({packet.data, packet.size});
    const uint32_t socket_key = GetSocketKey(packet);
    if (group == nullptr || group->destination != packet.destination || group->socket_key != socket_key) {
      group = &FindOrAddGroup(packet.destination, socket_key);
    }
    List& list = group->classes[AssignClass(packet)];
    (list.count++ == 0 ? list.first : packets_[list.last].next) = index;
    list.last = index;
  }
  group_order_.clear();
  for (const Group& added : groups_) {
    group_slots_[added.slot_index] = 0;
    group_order_.push_back(uint64_t{added.socket_key} << 32 | group_order_.size());
  }
  if (options_.select_socket) std::ranges::sort(group_order_);
  recent_group_count_ = std::max(groups_.size(), recent_group_count_ * 7 / 8);
}

SendQueue::Group& SendQueue::FindOrAddGroup(Endpoint destination, uint32_t socket_key) {
  const uint64_t key = (uint64_t{destination.address} << 16 | destination.port) + uint64_t{socket_key} * 0x9e3779b1;
  const uint32_t mask = group_slots_.size() - 1;
  for (uint32_t slot_index = (key * 0x9e3779b97f4a7c15) >> 40 & mask;; slot_index = (slot_index + 1) & mask) {
    uint32_t& slot = group_slots_[slot_index];
    if (slot == 0) {
      groups_.push_back({destination, socket_key, slot_index});
      slot = groups_.size();
    }
    Group& group = groups_[slot - 1];
    if (group.destination == destination && group.socket_key == socket_key) return group;
  }
}

uint8_t SendQueue::AssignClass(const Packet& packet) {
  constexpr int kLastClass = kClassCount - 1;
  const int size_class = packet.size > sender_.max_segment_size()
                             ? kLastClass
                             : 2 * ((packet.size > kSmallClassBytes) + (packet.size > kMediumClassBytes));
  const int parity = packet.ecn != packet::Ecn::kNotEct ? 1 : 0;
  uint8_t& assigned_class = GetMinClass(packet);
  const int min_class = std::max<int>(assigned_class, size_class);
  assigned_class = std::min(min_class + (min_class + parity) % 2, kLastClass);
  return assigned_class;
}

void SendQueue::SendGroup(const Group& group) {
  sender_.SetSocket(options_.select_socket ? *options_.select_socket(group.socket_key / kFlowClassCount,
                                                                     group.socket_key % kFlowClassCount)
                                           : *socket_);
  const bool has_receiver = !options_.has_receiver || options_.has_receiver(group.destination);
  for (const List& list : group.classes) {
    if (list.count == 0) continue;
    if (run_length_ > kMaxPromotedPacketCount) SendRun(group.destination);
    for (uint32_t index = list.first; index != kNoPacket; index = packets_[index].next) {
      packets_[index].has_receiver = has_receiver;
      send_order_.push_back(index);
      AddToRun(packets_[index]);
      GetMinClass(packets_[index]) = 0;
    }
  }
  SendRun(group.destination);
}

inline void SendQueue::AddToRun(const Packet& packet) {
  const size_t segment_size = std::max<size_t>(run_segment_size_, packet.size);
  if (run_length_ >= sender_.max_segment_count() || segment_size > sender_.max_segment_size() ||
      segment_size * (run_length_ + 1) > UdpSender::kMaxMessageBytes || packet.ecn != run_ecn_) {
    SendRun(packet.destination);
  }
  run_ecn_ = packet.ecn;
  run_[run_length_++] = {packet.data, packet.size};
  run_segment_size_ = std::max<size_t>(run_segment_size_, packet.size);
}

void SendQueue::SendRun(Endpoint destination) {
  if (run_length_ > 0) sender_.Add(destination, std::span(run_).first(run_length_), run_segment_size_, run_ecn_);
  run_length_ = 0;
  run_segment_size_ = 0;
}

void SendQueue::ReportMessage(SendResult result, size_t packet_count) {
  const std::span indexes = std::span(send_order_).subspan(reported_packet_count_, packet_count);
  reported_packet_count_ += packet_count;
  if (result == SendResult::kSent && !packets_[indexes.front()].has_receiver) result = SendResult::kNoDevice;
  if (result != SendResult::kSent) {
    for (const uint32_t index : indexes) ReportUnsent(packets_[index], result);
  } else if (options_.listener != nullptr) {
    const Packet& first = packets_[indexes.front()];
    options_.listener->HandleSent(first.tag, first.destination, packet_count);
  }
}

void SendQueue::ReportUnsent(const Packet& packet, SendResult result) const {
  if (options_.listener == nullptr) return;
  options_.listener->HandleUnsent({{packet.data, packet.size}, packet.destination, packet.flow_hash, packet.tag},
                                  result);
}

}  // namespace epochwall::vswitch
