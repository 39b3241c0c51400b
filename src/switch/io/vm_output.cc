#include "switch/io/vm_output.h"

#include "switch/io/udp_socket.h"
#include "switch/packet/tunnel.h"

namespace epochwall::vswitch {
namespace {

using datapath::DropReason;

constexpr Duration kMaxFlushTime = 400us;
// Smaller batches would raise the time per frame, which would make them smaller still.
constexpr int64_t kMinTimedFrameCount = 64;

DropReason GetDropReason(SendResult result) {
  if (result == SendResult::kVoided) return DropReason::kLeaseExpired;
  return result == SendResult::kNoDevice ? DropReason::kNoDevice : DropReason::kSendFailed;
}

}  // namespace

// The VM link's frames are smaller than the tunnel's datagrams.
VmOutput::VmOutput(const FileDescriptor& socket, const TunPorts& tun_ports, FairScheduler& scheduler,
                   PacketProcessor& processor)
    : scheduler_(scheduler),
      processor_(processor),
      slow_writers_(tun_ports.slow_writers()),
      listeners_(GetLocalEndpoint(socket)),
      queue_(socket, {.max_segment_size = packet::kMaxTunnelDatagramSize,
                      .guard = &guard_,
                      .listener = this,
                      .has_receiver = [this](Endpoint address) { return listeners_.MayHaveListener(address); }}),
      tun_writer_(tun_ports) {}

uint8_t* VmOutput::ReserveWithGrant(const DeliveryGrant& grant, Endpoint udp_address, size_t size, uint32_t flow_hash) {
  if (grants_.empty() || grants_.back() != grant) grants_.push_back(grant);
  deadline_ = std::min(deadline_, grant.lease.expiry);
  return Reserve(grant.tenant, udp_address, size, flow_hash, grant.lease);
}

bool VmOutput::IsFull() const {
  return queue_.IsFull() || tun_writer_.IsFull() ||
         (frame_count_ >= kMinTimedFrameCount && EstimateFlushTime() >= kMaxFlushTime);
}

void VmOutput::SetHeavyAccount(TenantId account) {
  other_frame_times_[std::exchange(heavy_account_, account)] = frame_time_;
  frame_time_ = other_frame_times_.try_emplace(account, frame_time_).first->second;
}

void VmOutput::ClearCaches() {
  other_frame_times_.clear();
  listeners_.ClearCache();
  tun_writer_.ForgetTenants();
}

void VmOutput::Flush() {
  if (const int64_t frame_count = frame_count_; frame_count >= kMinTimedFrameCount) {
    const Instant start_time = BootClock::now();
    SendFrames();
    frame_time_ = (BootClock::now() - start_time) / frame_count;
  } else {
    SendFrames();
  }
  frame_count_ = 0;
  passed_barrier_.store(UINT64_MAX, std::memory_order_release);
  if (slow_writers_.has_finished_messages()) [[unlikely]]
    CountSlowWrites();
}

void VmOutput::CountSlowWrites() {
  for (const SlowTunWriters::Message& message : slow_writers_.TakeFinishedMessages()) {
    if (message.result) tun_counters_.CountMessage(*message.result, message.packet_count);
    if (message.result == SendResult::kSent) continue;
    processor_.RecordIoDrop({.reason = message.result ? GetDropReason(*message.result) : message.refusal,
                             .tenant = message.tenant,
                             .packet_count = message.packet_count,
                             .bytes = message.first_frame});
  }
}

// Once the deadline has passed, the rest of the batch is voided too, so the frames stay in order.
void VmOutput::SendFrames() {
  while (!grants_.empty()) {
    const Instant deadline = std::exchange(deadline_, Instant::max());
    queue_.SetDeadline(deadline);
    queue_.Flush();
    tun_writer_.Flush(guard_, deadline, grants_, passed_barrier_.load(std::memory_order_relaxed), *this);
    grants_.clear();
    for (const VoidedFrame& frame : std::exchange(voided_frames_, {})) {
      std::ranges::copy(frame.bytes,
                        ReserveWithGrant(frame.grant, frame.udp_address, frame.bytes.size(), frame.flow_hash));
    }
  }
}

void VmOutput::HandleSent(uint32_t tag, Endpoint destination, size_t packet_count) {
  GetCounters(destination).CountMessage(SendResult::kSent, packet_count);
  scheduler_.CountMessage(grants_[tag].tenant);
}

void VmOutput::HandleUnsent(const OutgoingPacket& packet, SendResult result) {
  DeliveryGrant grant = grants_[packet.tag];
  if (result == SendResult::kVoided) {
    grant.lease.expiry = std::max(grant.lease.expiry, processor_.GetDeliveryExpiry(grant.lease.epoch));
    if (grant.lease.expiry > BootClock::now()) {
      voided_frames_.push_back(
          {grant, packet.destination, packet.flow_hash, {packet.bytes.begin(), packet.bytes.end()}});
      return;
    }
  }
  GetCounters(packet.destination).CountMessage(result, 1);
  scheduler_.CountMessage(grant.tenant);
  processor_.RecordIoDrop({.reason = GetDropReason(result), .tenant = grant.tenant, .bytes = packet.bytes});
}

}  // namespace epochwall::vswitch
