#include "switch/io/tunnel_output.h"

#include "switch/packet/tunnel.h"

namespace epochwall::vswitch {
namespace {

constexpr Duration kSliceTime = 400us;
// Under a backlog, packets are collected for this many times as long as the last ones took to send.
constexpr int kCollectionFactor = 4;
constexpr Duration kMaxCollectionTime = 10ms;

}  // namespace

TunnelOutput::TunnelOutput(const FileDescriptor& socket, SourceSockets& source_sockets, FairScheduler& scheduler,
                           PacketProcessor& processor)
    : socket_(socket),
      source_sockets_(source_sockets),
      scheduler_(scheduler),
      processor_(processor),
      prompt_queue_(socket, MakeQueueOptions()),
      bulk_queue_(socket, MakeQueueOptions()) {}

SendQueue::Options TunnelOutput::MakeQueueOptions() {
  return {.max_segment_size = packet::kMaxTunnelDatagramSize,
          .listener = this,
          .select_socket = [this](uint32_t tag, uint32_t flow_class) { return SelectSocket(tag, flow_class); },
          .copies_ecn = true};
}

const FileDescriptor* TunnelOutput::SelectSocket(uint32_t tag, uint32_t flow_class) {
  Sender& sender = senders_[tag];
  if (sender.tenant == kPeerMessageAccount) return &socket_;
  std::shared_ptr<const FileDescriptor>& socket = sender.sockets[flow_class];
  if (!socket) socket = source_sockets_.ShareSocket(sender.tenant, flow_class);
  return socket->is_open() ? socket.get() : &socket_;
}

void TunnelOutput::SetHeavyTenant(TenantId tenant) {
  if (std::exchange(heavy_tenant_, tenant) != tenant) selected_queue_ = nullptr;
}

// A tenant's packets stay in order: they follow any that are collected, and the prompt queue is always sent first.
void TunnelOutput::SelectTenant(TenantId tenant) {
  const auto found = sender_indexes_.find(tenant);
  selected_tenant_ = tenant;
  selected_index_ = found != sender_indexes_.end() ? found->second : AddSender(tenant);
  Sender& sender = senders_[selected_index_];
  sender.is_used = true;
  if (tenant != kPeerMessageAccount && (tenant == heavy_tenant_ || heavy_tenant_ == kSharedAccount)) {
    sender.bulk_round = bulk_round_;
  }
  selected_queue_ = sender.bulk_round == bulk_round_ ? &bulk_queue_ : &prompt_queue_;
}

uint32_t TunnelOutput::AddSender(TenantId tenant) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(senders_.size());
    senders_.emplace_back();
  }
  const uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  senders_[index].tenant = tenant;
  return sender_indexes_[tenant] = index;
}

void TunnelOutput::CloseIdleSockets() {
  FlushPromptQueue();
  selected_queue_ = nullptr;
  absl::erase_if(sender_indexes_, [&](const auto& entry) {
    Sender& sender = senders_[entry.second];
    if (std::exchange(sender.is_used, false) || sender.bulk_round == bulk_round_) return false;
    sender = Sender();
    free_indexes_.push_back(entry.second);
    return true;
  });
}

void TunnelOutput::CloseSockets() {
  for (Sender& sender : senders_) sender.is_used = false;
  CloseIdleSockets();
}

bool TunnelOutput::IsBulkDue(Instant now) const {
  return HasBulk() && (bulk_send_time_ > Duration::zero() || bulk_queue_.IsFull() || now >= bulk_deadline_);
}

void TunnelOutput::FlushPromptQueue() {
  prompt_queue_.Flush();
  ReportSentPackets();
}

void TunnelOutput::ReportSentPackets() {
  if (!sent_counts_.empty()) processor_.RecordSentPackets(sent_counts_);
  sent_counts_.clear();
}

void TunnelOutput::SendBulkSlice() {
  FlushPromptQueue();
  const Instant start_time = BootClock::now();
  bulk_queue_.FlushUntil(start_time + kSliceTime);
  ReportSentPackets();
  const Instant end_time = BootClock::now();
  bulk_send_time_ += end_time - start_time;
  if (HasBulk()) return;
  bulk_deadline_ =
      end_time + std::clamp(kCollectionFactor * std::exchange(bulk_send_time_, {}), kSliceTime, kMaxCollectionTime);
  ++bulk_round_;
  selected_queue_ = nullptr;
}

void TunnelOutput::HandleSent(uint32_t tag, Endpoint destination, size_t packet_count) {
  const TenantId tenant = senders_[tag].tenant;
  counters_.CountMessage(SendResult::kSent, packet_count);
  scheduler_.CountMessage(tenant);
  if (tenant == kPeerMessageAccount) return;
  tenant_packet_count_ += packet_count;
  sent_counts_.push_back({tenant, destination, packet_count});
}

void TunnelOutput::HandleUnsent(const OutgoingPacket& packet, SendResult result) {
  counters_.CountMessage(result, 1);
  const TenantId tenant = senders_[packet.tag].tenant;
  if (tenant == kPeerMessageAccount) return;
  scheduler_.CountMessage(tenant);
  processor_.RecordIoDrop({.reason = datapath::DropReason::kSendFailed,
                           .tenant = tenant,
                           .is_tunnel = true,
                           .peer = packet.destination,
                           .bytes = packet.bytes});
}

}  // namespace epochwall::vswitch
