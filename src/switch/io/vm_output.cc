#include "switch/io/vm_output.h"

#include "switch/io/udp_socket.h"
#include "switch/packet/tunnel.h"
#include "switch/pipeline/packet_disposition.h"

namespace epochwall::vswitch {
namespace {

using datapath::DropReason;

constexpr Duration kMaxFlushTime = 400us;
// Smaller batches would raise the time per frame, which would make them smaller still.
constexpr int64_t kMinTimedFrameCount = 64;
// A flow whose first frame has no verdict yet may not queue more.
constexpr size_t kMaxWaitingFramesPerFlow = 4096;

DropReason GetDropReason(SendResult result) {
  if (result == SendResult::kVoided) return DropReason::kLeaseExpired;
  return result == SendResult::kNoDevice ? DropReason::kNoDevice : DropReason::kSendFailed;
}

bool HaveSameVerdict(const datapath::DeliveryRecord& first, const datapath::DeliveryRecord& second) {
  return first.port == second.port && first.binding == second.binding && first.remote_port == second.remote_port &&
         first.key == second.key && first.orientations == second.orientations;
}

}  // namespace

// The VM link's frames are smaller than the tunnel's datagrams.
VmOutput::VmOutput(const FileDescriptor& socket, const TunPorts& tun_ports, FairScheduler& scheduler,
                   PacketProcessor& processor, std::function<void()> on_waiting_flow)
    : scheduler_(scheduler),
      processor_(processor),
      slow_writers_(tun_ports.slow_writers()),
      listeners_(GetLocalEndpoint(socket)),
      queue_(socket, {.max_segment_size = packet::kMaxTunnelDatagramSize,
                      .guard = &guard_,
                      .listener = this,
                      .has_receiver = [this](Endpoint address) { return listeners_.MayHaveListener(address); }}),
      tun_writer_(tun_ports),
      on_waiting_flow_(std::move(on_waiting_flow)) {}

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

void VmOutput::Flush(Instant start_deadline) {
  if (HasDeferredFrames()) [[unlikely]] {
    if (start_deadline != Instant::max()) return;
    SendBatch(Instant::min());
    HandleVoidedFrames();
  }
  if (const int64_t frame_count = frame_count_; frame_count >= kMinTimedFrameCount) {
    const Instant start_time = BootClock::now();
    SendFrames(start_deadline);
    if (HasDeferredFrames()) return;
    frame_time_ = (BootClock::now() - start_time) / frame_count;
  } else {
    SendFrames(start_deadline);
    if (HasDeferredFrames()) return;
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
void VmOutput::SendFrames(Instant start_deadline) {
  while (!grants_.empty()) {
    SendBatch(start_deadline);
    if (voided_frames_.empty() || BootClock::now() >= start_deadline) return;
    HandleVoidedFrames();
  }
}

// A `start_deadline` of Instant::min() moves the whole batch to `voided_frames_`.
void VmOutput::SendBatch(Instant start_deadline) {
  const Instant deadline = std::exchange(deadline_, Instant::max());
  guard_.set_start_deadline(start_deadline);
  queue_.SetDeadline(deadline);
  queue_.Flush();
  tun_writer_.Flush(guard_, deadline, grants_, passed_barrier_.load(std::memory_order_relaxed), *this);
  grants_.clear();
}

void VmOutput::HandleVoidedFrames() {
  for (VoidedFrame& frame : std::exchange(voided_frames_, {})) HandleVoidedFrame(std::move(frame));
}

// Every applied update starts a barrier.
void VmOutput::RevalidateDeferredFrames() {
  SendBatch(Instant::min());
  const bool has_update = passed_barrier_ != last_barrier_;
  for (VoidedFrame& frame : std::exchange(voided_frames_, {})) {
    has_update&& IsDenied(frame.grant) ? DropFrame(frame, DropReason::kConnectionBlocked)
                                       : HandleVoidedFrame(std::move(frame));
  }
}

// The frame's own lease still admits it, so only a rule's denial counts. A hairpinned frame would need an answer from
// its sender's host.
bool VmOutput::IsDenied(const DeliveryGrant& grant) {
  return grant.record && grant.record->hairpin.epoch == 0 &&
         processor_.RevalidateDelivery(*grant.record).drop_reason == DropReason::kConnectionBlocked;
}

void VmOutput::ReserveAgain(const VoidedFrame& frame) {
  grants_.push_back(frame.grant);
  deadline_ = std::min(deadline_, frame.grant.lease.expiry);
  std::ranges::copy(frame.bytes, ReserveFrame(frame.udp_address, frame.bytes.size(), frame.flow_hash));
}

void VmOutput::HandleVoidedFrame(VoidedFrame frame) {
  lease::Lease& lease = frame.grant.lease;
  lease.expiry = std::max(lease.expiry, processor_.GetDeliveryExpiry(lease.epoch));
  const bool has_lease = lease.expiry > BootClock::now();
  if (frame.grant.record && (!has_lease || waiting_flows_.contains(frame.flow_hash))) {
    AddWaitingFrame(std::move(frame));
  } else {
    has_lease ? ReserveAgain(frame) : DropFrame(frame, DropReason::kLeaseExpired);
  }
}

uint8_t* VmOutput::AddWaitingFrame(VoidedFrame frame) {
  std::deque<VoidedFrame>& frames = waiting_flows_[frame.flow_hash];
  if (frames.empty()) on_waiting_flow_();
  return frames.emplace_back(std::move(frame)).bytes.data();
}

void VmOutput::RevalidateWaitingFrames(bool may_wait) {
  HoldBarriers();  // Those that start after a verdict.
  auto flows = std::exchange(waiting_flows_, {});
  for (auto& [flow_hash, frames] : flows) {
    while (!frames.empty() && TryReleaseFrame(frames, may_wait)) frames.pop_front();
    for (; frames.size() > kMaxWaitingFramesPerFlow; frames.pop_back())
      DropFrame(frames.back(), DropReason::kQueueFull);
  }
  Flush();
  // A frame that has been voided again precedes the rest of its flow.
  for (auto& [flow_hash, frames] : std::exchange(waiting_flows_, std::move(flows))) {
    std::deque<VoidedFrame>& later_frames = waiting_flows_[flow_hash];
    later_frames.insert(later_frames.begin(), frames.begin(), frames.end());
  }
  std::erase_if(waiting_flows_, [](const auto& flow) { return flow.second.empty(); });
}

bool VmOutput::TryReleaseFrame(std::deque<VoidedFrame>& frames, bool may_wait) {
  VoidedFrame& frame = frames.front();
  datapath::DeliveryRecord& record = *frame.grant.record;
  // A cut-off host may have a lease only for the stamp of a later packet.
  if (const datapath::DeliveryRecord& last = *frames.back().grant.record; HaveSameVerdict(record, last))
    record.epoch = std::max(record.epoch, last.epoch);
  const datapath::DeliveryVerdict verdict = processor_.RevalidateDelivery(record);
  if (verdict.expiry) {
    frame.grant.lease.expiry = *verdict.expiry;
    ReserveAgain(frame);
    return true;
  }
  const bool awaits_lease =
      verdict.drop_reason == DropReason::kLeaseExpired && BootClock::now() < frame.wait_start_time + datapath::kMaxWait;
  if (may_wait && (awaits_lease || !verdict.drop_reason)) return false;
  DropFrame(frame, verdict.drop_reason.value_or(DropReason::kLeaseExpired));
  return true;
}

void VmOutput::DropFrame(const VoidedFrame& frame, DropReason reason) {
  GetCounters(frame.udp_address).CountMessage(SendResult::kVoided, 1);
  scheduler_.CountMessage(frame.grant.tenant);
  processor_.RecordIoDrop({.reason = reason, .tenant = frame.grant.tenant, .bytes = frame.bytes});
}

void VmOutput::HandleSent(uint32_t tag, Endpoint destination, size_t packet_count) {
  GetCounters(destination).CountMessage(SendResult::kSent, packet_count);
  scheduler_.CountMessage(grants_[tag].tenant);
}

void VmOutput::HandleUnsent(const OutgoingPacket& packet, SendResult result) {
  const DeliveryGrant& grant = grants_[packet.tag];
  if (result == SendResult::kVoided) {
    voided_frames_.push_back({grant, packet.destination, packet.flow_hash, {packet.bytes.begin(), packet.bytes.end()}});
    return;
  }
  GetCounters(packet.destination).CountMessage(result, 1);
  scheduler_.CountMessage(grant.tenant);
  processor_.RecordIoDrop({.reason = GetDropReason(result), .tenant = grant.tenant, .bytes = packet.bytes});
}

}  // namespace epochwall::vswitch
