#include "switch/io/vm_output.h"

#include "switch/io/udp_socket.h"
#include "switch/packet/tunnel.h"

namespace epochwall::vswitch {

using datapath::DropReason;

// The VM link's frames are smaller than the tunnel's datagrams.
VmOutput::VmOutput(const FileDescriptor& socket, TunPorts& tun_ports, FairScheduler& scheduler,
                   PacketProcessor& processor)
    : tun_ports_(tun_ports),
      scheduler_(scheduler),
      processor_(processor),
      listeners_(GetLocalEndpoint(socket)),
      queue_(socket, {.max_segment_size = packet::kMaxTunnelDatagramSize,
                      .guard = &guard_,
                      .listener = this,
                      .has_receiver = [this](Endpoint address) { return listeners_.HasRecentListener(address); }}) {}

// Once the deadline has passed, the rest of the batch is voided too, so the frames stay in order.
void VmOutput::Flush() {
  while (!grants_.empty()) {
    const Instant deadline = std::exchange(deadline_, Instant::max());
    queue_.SetDeadline(deadline);
    queue_.Flush();
    tun_ports_.Flush(guard_, deadline, *this);
    grants_.clear();
    for (const VoidedFrame& frame : std::exchange(voided_frames_, {})) {
      std::ranges::copy(frame.bytes, Reserve(frame.grant.tenant, frame.udp_address, frame.bytes.size(), frame.flow_hash,
                                             frame.grant.lease));
    }
  }
}

void VmOutput::HandleSent(uint32_t tag, Endpoint destination, size_t packet_count) {
  GetCounters(destination).CountMessage(SendResult::kSent, packet_count);
  scheduler_.CountMessage(grants_[tag].tenant);
}

void VmOutput::HandleUnsent(const OutgoingPacket& packet, SendResult result) {
  Grant grant = grants_[packet.tag];
  DropReason reason = result == SendResult::kNoDevice ? DropReason::kNoDevice : DropReason::kSendFailed;
  if (result == SendResult::kVoided) {
    grant.lease.expiry = std::max(grant.lease.expiry, processor_.GetDeliveryExpiry(grant.lease.epoch));
    if (grant.lease.expiry > BootClock::now()) {
      voided_frames_.push_back(
          {grant, packet.destination, packet.flow_hash, {packet.bytes.begin(), packet.bytes.end()}});
      return;
    }
    reason = DropReason::kLeaseExpired;
  }
  GetCounters(packet.destination).CountMessage(result, 1);
  scheduler_.CountMessage(grant.tenant);
  processor_.RecordIoDrop({.reason = reason, .tenant = grant.tenant, .bytes = packet.bytes});
}

}  // namespace epochwall::vswitch
