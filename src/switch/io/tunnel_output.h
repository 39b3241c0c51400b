// Sends tunnel datagrams so that no tenant's wait behind, or travel with, another's.
//
// The receiving kernel steers a GSO or GRO message whole, and a NIC merges consecutive datagrams of one outer 4-tuple.
// So each tenant sends from a UDP port of its own, which also gives it its own send buffer and its own RSS and ECMP
// hash. It has one for each flow class. Peer messages leave from the tunnel address.
//
// A message to each of hundreds of peers takes milliseconds. So the packets of tenants with a heavy load are collected
// in a second queue, which is sent in slices between the others' turns.
#pragma once

#include <deque>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/prefetch_list.h"
#include "switch/io/fair_scheduler.h"
#include "switch/io/flow_class.h"
#include "switch/io/packet_processor.h"
#include "switch/io/send_queue.h"
#include "switch/io/source_sockets.h"

namespace epochwall::vswitch {

class TunnelOutput final : private SendListener {
 public:
  // `socket` is bound to the tunnel address.
  TunnelOutput(const FileDescriptor& socket, SourceSockets& source_sockets, FairScheduler& scheduler,
               PacketProcessor& processor);

  // As datapath::Output::ReserveTunnel.
  uint8_t* Reserve(TenantId tenant, Endpoint peer, size_t size, uint32_t flow_hash) {
    if (selected_queue_ == nullptr || tenant != selected_tenant_) [[unlikely]]
      SelectTenant(tenant);
    return selected_queue_->Reserve(peer, size, flow_hash, selected_index_);
  }
  // The packets of `tenant` are collected from now on. kSharedAccount stands for every tenant, and 0 for none.
  void SetHeavyTenant(TenantId tenant);

  void FlushPromptQueue();
  bool IsPromptQueueFull() const { return prompt_queue_.IsFull(); }
  // Sends collected packets for a bounded time.
  void SendBulkSlice();
  bool HasBulk() const { return !bulk_queue_.IsEmpty(); }
  size_t GetBulkCount() const { return bulk_queue_.GetPacketCount(); }
  uint64_t bulk_round() const { return bulk_round_; }
  // True if nothing more should be collected until the slices have emptied the queue.
  bool IsBulkDue(Instant now) const;

  // Closes the sockets of the tenants that have reserved nothing since the last call.
  void CloseIdleSockets();
  // Frees the source ports of all tenants without collected packets.
  void CloseSockets();
  const SendCounters& counters() const { return counters_; }
  uint64_t tenant_packet_count() const { return tenant_packet_count_; }
  void ListHotMemory(PrefetchList& list) const {
    list.AddVirtualTable(*this);
    list.AddMembers(senders_, sender_indexes_);
    list.AddMembers(heavy_tenant_, tenant_packet_count_);
    list.AddBuffers(sent_counts_);
    prompt_queue_.ListHotMemory(list);
  }

 private:
  struct Sender {
    TenantId tenant{};
    std::array<std::shared_ptr<const FileDescriptor>, kFlowClassCount> sockets;  // Each is null until it is used.
    uint64_t bulk_round = 0;
    bool is_used = true;
  };

  void HandleSent(uint32_t tag, Endpoint destination, size_t packet_count) override;
  void HandleUnsent(const OutgoingPacket& packet, SendResult result) override;
  SendQueue::Options MakeQueueOptions();
  const FileDescriptor* SelectSocket(uint32_t tag, uint32_t flow_class);
  void SelectTenant(TenantId tenant);
  void ReportSentPackets();
  uint32_t AddSender(TenantId tenant);

  const FileDescriptor& socket_;
  SourceSockets& source_sockets_;
  FairScheduler& scheduler_;
  PacketProcessor& processor_;
  std::deque<Sender> senders_;  // Indexed by the packets' tags.
  std::vector<uint32_t> free_indexes_;
  absl::flat_hash_map<TenantId, uint32_t> sender_indexes_;
  SendQueue prompt_queue_;
  SendQueue bulk_queue_;
  TenantId heavy_tenant_{};
  uint64_t bulk_round_ = 1;  // Rises whenever the bulk queue has been emptied.
  Duration bulk_send_time_{};
  Instant bulk_deadline_{};
  TenantId selected_tenant_{};
  uint32_t selected_index_ = 0;
  SendQueue* selected_queue_ = nullptr;
  std::vector<datapath::SentPackets> sent_counts_;  // Reported once for each flush.
  SendCounters counters_;
  Relaxed<uint64_t> tenant_packet_count_;
};

}  // namespace epochwall::vswitch
