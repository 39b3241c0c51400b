#include "switch/io/lane_batch.h"

#include <algorithm>
#include <bit>

#include "switch/conntrack/partition.h"
#include "switch/io/flow_class.h"

namespace epochwall::vswitch {
namespace {

using packet::Load;

// Smaller batches would each keep many pages of receive buffers resident.
constexpr size_t kMinUncopiedSize = 16 << 10;
constexpr size_t kPortGroupCount = kLaneCount / kFlowClassCount;

size_t GetPortGroup(uint64_t port) { return conntrack::GetShardIndex(PortId{port}, kPortGroupCount); }

size_t GetFrameLane(packet::ByteSpan frame) {
  if (frame.size() < packet::kVmLinkHeaderSize) return 0;
  return GetFlowClass(frame.subspan(packet::kVmLinkHeaderSize)) * kPortGroupCount +
         GetPortGroup(Load<uint64_t>(frame.data()));
}

size_t GetTunnelLane(const datapath::Datagram& datagram) {
  if (!packet::HasInnerPacket(datagram.bytes)) [[unlikely]]
    return (datagram.source.address + datagram.source.port) % kLaneCount;
  return GetPortGroup(ToNumber(packet::ReadDestinationPort(datagram.bytes))) * kFlowClassCount +
         GetTunnelFlowClass(datagram.bytes);
}

}  // namespace

void RecordFragmentLanes(std::span<const datapath::Datagram> input, bool is_tunnel) {
  for (const datapath::Datagram& datagram : input) is_tunnel ? GetTunnelLane(datagram) : GetFrameLane(datagram.bytes);
}

void LaneBatch::Fill(std::span<const datapath::Datagram> input, bool is_tunnel, UdpReceiver::Buffers& buffers) {
  // First each lane's totals, and then where its next datagram goes.
  std::array<uint32_t, kLaneCount> indexes{};
  std::array<uint32_t, kLaneCount> offsets{};
  input_lanes_.resize(input.size());
  for (size_t index = 0; index < input.size(); ++index) {
    const packet::ByteSpan bytes = input[index].bytes;
    const size_t lane = is_tunnel ? GetTunnelLane(input[index]) : GetFrameLane(bytes);
    input_lanes_[index] = lane;
    ++indexes[lane];
    offsets[lane] += bytes.size();
  }
  lanes_ = 0;
  byte_count_ = 0;
  for (uint16_t lane = 0, count = 0; lane < kLaneCount; ++lane) {
    lanes_ |= LaneMask{indexes[lane] != 0 ? 1U : 0U} << lane;
    count += std::exchange(indexes[lane], count);
    byte_count_ += std::exchange(offsets[lane], byte_count_);
    ranges_[lane] = {static_cast<uint16_t>(indexes[lane]), count};
  }
  datagrams_.resize(input.size());
  if (byte_count_ >= kMinUncopiedSize) {
    for (size_t index = 0; index < input.size(); ++index) datagrams_[indexes[input_lanes_[index]]++] = input[index];
    if (!receive_buffers_) receive_buffers_ = UdpReceiver::AllocateBuffers();
    receive_buffers_.swap(buffers);
    return UpdateResidentSize();
  }
  if (byte_count_ >= byte_capacity_) {
    byte_capacity_ = std::bit_ceil(byte_count_ + 1);
    bytes_ = std::make_unique_for_overwrite<uint8_t[]>(byte_capacity_);
  }
  for (size_t index = 0; index < input.size(); ++index) {
    const auto& [source, bytes, outer_ecn] = input[index];
    const size_t lane = input_lanes_[index];
    uint8_t* const copy = &bytes_[offsets[lane]];
    offsets[lane] += bytes.size();
    datagrams_[indexes[lane]++] = {source, {copy, bytes.size()}, outer_ecn};
    std::memcpy(copy, bytes.data(), bytes.size());
  }
  UpdateResidentSize();
}

void LaneBatch::UpdateResidentSize() {
  resident_size_ = sizeof(*this) + byte_capacity_ + datagrams_.capacity() * sizeof(datapath::Datagram) +
                   (receive_buffers_ ? receive_buffers_->GetResidentSize() : 0);
}

std::span<const datapath::Datagram> LaneBatch::TakeDatagrams(size_t lane, size_t max_count) {
  const std::span taken = std::span(datagrams_).subspan(ranges_[lane].begin, std::min(GetCount(lane), max_count));
  ranges_[lane].begin += taken.size();
  if (GetCount(lane) == 0) lanes_ &= ~(LaneMask{1} << lane);
  return taken;
}

}  // namespace epochwall::vswitch
