// Hands frames to VMs, over the VM link or a TUN device, each before the expiry of its own lease.
//
// The DeliveryGuard voids a whole batch at its earliest deadline. Every voided frame is then judged by itself: it is
// sent again if its own lease, or a later one for its epoch, is still valid. Otherwise it waits for a new verdict, with
// its flow's later frames behind it, because the flush may be under a shard's lock.
//
// A thread that is descheduled between a verdict and its send may have an unread edit. Flush then defers the frames,
// and those that the edit denies are dropped. See journal/edits-before-packets.md.
//
// A frame takes from 40 ns, in a GSO message to a socket with GRO, to 4 us, into a TUN device. So a heavy tenant's
// batch is limited by how long its frames took last time.
#pragma once

#include <atomic>
#include <deque>
#include <vector>

#include "common/prefetch_list.h"
#include "switch/io/fair_scheduler.h"
#include "switch/io/listener_probe.h"
#include "switch/io/packet_processor.h"
#include "switch/io/send_queue.h"
#include "switch/io/tun_writer.h"

namespace epochwall::vswitch {

class VmOutput final : private SendListener {
 public:
  // `socket` is bound to the VM link's address. `on_waiting_flow` must schedule RevalidateWaitingFrames.
  VmOutput(const FileDescriptor& socket, const TunPorts& tun_ports, FairScheduler& scheduler,
           PacketProcessor& processor, std::function<void()> on_waiting_flow);

  // As datapath::Output::ReserveVm.
  uint8_t* Reserve(TenantId tenant, Endpoint udp_address, size_t size, uint32_t flow_hash, lease::Lease lease) {
    if (grants_.empty() || grants_.back().record || grants_.back().tenant != tenant || grants_.back().lease != lease) {
      grants_.push_back({tenant, lease});
      deadline_ = std::min(deadline_, lease.expiry);
    }
    return ReserveFrame(udp_address, size, flow_hash);
  }
  // As datapath::Output::ReserveDelivery.
  uint8_t* ReserveDelivery(TenantId tenant, Endpoint udp_address, size_t size, uint32_t flow_hash, lease::Lease lease,
                           const datapath::DeliveryRecord& record) {
    if (HasWaitingFrames() && waiting_flows_.contains(flow_hash)) [[unlikely]]
      return AddWaitingFrame({{tenant, lease, record}, udp_address, flow_hash, packet::Bytes(size)});
    grants_.emplace_back(tenant, lease, record);
    deadline_ = std::min(deadline_, lease.expiry);
    return ReserveFrame(udp_address, size, flow_hash);
  }
  // Sends or drops the waiting frames that have a verdict, and without `may_wait` drops the others. The caller must
  // hold no shard's lock.
  void RevalidateWaitingFrames(bool may_wait);
  bool HasWaitingFrames() const { return !waiting_flows_.empty(); }
  // Defers the frames whose send has not started by `start_deadline`. Without one, sends the deferred frames too.
  void Flush(Instant start_deadline = Instant::max());
  bool HasDeferredFrames() const { return !voided_frames_.empty(); }
  // Reserves them again, unless an edit has denied them meanwhile. The caller must hold no shard's lock.
  void RevalidateDeferredFrames();
  bool IsFull() const;
  // As in datapath::Output, with rising numbers. Any thread may call these two.
  void StartBarrier(uint64_t barrier) { last_barrier_ = barrier; }
  bool HasPassedBarrier(uint64_t barrier) const {
    return passed_barrier_ >= barrier && slow_writers_.HasPassedBarrier(barrier);
  }

  // The account whose frames dominate the batches from now on.
  void SetHeavyAccount(TenantId account);
  TenantId heavy_account() const { return heavy_account_; }
  Duration EstimateFlushTime() const { return frame_count_ * frame_time_; }
  void ClearCaches();
  // Sends from another socket with the VM link's address.
  void SetSocket(const FileDescriptor& socket) { queue_.SetSocket(socket); }
  void MoveToCurrentThread() { guard_.MoveToCurrentThread(); }

  ListenerProbe& listeners() { return listeners_; }
  const SendCounters& udp_counters() const { return udp_counters_; }
  const SendCounters& tun_counters() const { return tun_counters_; }
  void ListHotMemory(PrefetchList& list) const {
    list.AddVirtualTable(*this);
    list.AddMembers(guard_, listeners_);
    list.AddMembers(grants_, udp_counters_);
    list.AddBuffers(grants_);
    listeners_.ListHotMemory(list);
    queue_.ListHotMemory(list);
  }

 private:
  struct VoidedFrame {
    DeliveryGrant grant;
    Endpoint udp_address;
    uint32_t flow_hash = 0;
    packet::Bytes bytes;
    Instant wait_start_time = BootClock::now();
  };

  // Under the last of `grants_`.
  uint8_t* ReserveFrame(Endpoint udp_address, size_t size, uint32_t flow_hash) {
    HoldBarriers();
    const uint32_t tag = grants_.size() - 1;
    return udp_address == Endpoint{} ? tun_writer_.Reserve(size, flow_hash, tag)
                                     : queue_.Reserve(udp_address, size, flow_hash, tag);
  }
  // Until the next Flush.
  void HoldBarriers() {
    if (frame_count_++ == 0) passed_barrier_.store(last_barrier_, std::memory_order_release);
  }
  void ReserveAgain(const VoidedFrame& frame);
  void HandleVoidedFrame(VoidedFrame frame);
  uint8_t* AddWaitingFrame(VoidedFrame frame);
  // Reserves or drops the first of `frames`, unless it has to wait.
  bool TryReleaseFrame(std::deque<VoidedFrame>& frames, bool may_wait);
  void DropFrame(const VoidedFrame& frame, datapath::DropReason reason);
  void HandleVoidedFrames();
  bool IsDenied(const DeliveryGrant& grant);
  void SendFrames(Instant start_deadline);
  void SendBatch(Instant start_deadline);
  void CountSlowWrites();
  void HandleSent(uint32_t tag, Endpoint destination, size_t packet_count) override;
  void HandleUnsent(const OutgoingPacket& packet, SendResult result) override;
  SendCounters& GetCounters(Endpoint udp_address) { return udp_address == Endpoint{} ? tun_counters_ : udp_counters_; }

  FairScheduler& scheduler_;
  PacketProcessor& processor_;
  SlowTunWriters& slow_writers_;
  DeliveryGuard guard_;
  ListenerProbe listeners_;
  SendQueue queue_;
  TunWriter tun_writer_;
  std::vector<DeliveryGrant> grants_;  // Indexed by the frames' tags.
  Instant deadline_ = Instant::max();
  std::vector<VoidedFrame> voided_frames_;                     // They precede the reserved ones.
  std::map<uint32_t, std::deque<VoidedFrame>> waiting_flows_;  // By flow hash. Their frames have records.
  int64_t frame_count_ = 0;
  std::atomic<uint64_t> last_barrier_ = 0;
  std::atomic<uint64_t> passed_barrier_ = UINT64_MAX;  // The last before the first unsent frame.
  TenantId heavy_account_{};
  Duration frame_time_{};  // Of that account.
  absl::flat_hash_map<TenantId, Duration> other_frame_times_;
  SendCounters udp_counters_;
  SendCounters tun_counters_;
  const std::function<void()> on_waiting_flow_;
};

}  // namespace epochwall::vswitch
