#include "switch/io/tun_reader.h"

#include "common/logging.h"
#include "switch/io/tun_offload.h"
#include "switch/packet/ip_packet.h"
#include "switch/packet/tunnel.h"

namespace epochwall::vswitch {
namespace {

constexpr size_t kMaxMessageSize =
    sizeof(OffloadHeader) + packet::kEthernetHeaderSize + packet::kIpv6HeaderSize + 65535;
// One burst, or as many single packets.
constexpr size_t kFramesPerReceive = 32;
// A burst may have 8,000 segments.
constexpr size_t kMaxFramesPerReceive = 256;
constexpr size_t kMinBacklogFrameCount = 16;
constexpr Duration kBacklogTimeout = 50ms;

using ReserveFunction = absl::FunctionRef<uint8_t*(size_t size)>;

bool SplitIpMessage(std::span<uint8_t> message, ReserveFunction reserve) { return SplitTunMessage(message, reserve); }

bool SplitEthernetMessage(std::span<uint8_t> message, ReserveFunction reserve) {
  const std::optional<packet::EthernetHeader> header = RemoveEthernetHeader(message);
  return header && SplitTunMessage(message, [&](size_t size) {
           return std::ranges::copy(header->bytes(), reserve(packet::kEthernetHeaderSize + size)).out;
         });
}

}  // namespace

void TunReader::AddQueue(Assignment assignment) {
  loop_.Dispatch([this, assignment = std::move(assignment)] {
    if (assignment.device->is_detached) return;
    read_buffer_.resize(kMaxMessageSize);
    const uint64_t id = next_queue_id_++;
    Queue& queue = queues_[id] = {assignment, BootClock::now()};
    queue.watcher = std::make_unique<ReadWatcher>(loop_, queue.device->queues[queue.index].get(), [this, &queue, id] {
      queue.watcher->Suspend();
      handlers_.on_readable(queue.device->tenant, id);
    });
  });
}

void TunReader::RemoveDetachedQueues() {
  loop_.Dispatch(
      [this] { std::erase_if(queues_, [](const auto& entry) { return entry.second.device->is_detached.load(); }); });
}

bool TunReader::Receive(uint64_t queue_id, std::vector<datapath::Datagram>& frames) {
  const auto found = queues_.find(queue_id);
  if (found == queues_.end() || found->second.device->is_detached) return false;
  Queue& queue = found->second;
  const AttachedDevice& device = *queue.device;
  TakePendingPackets(queue, frames);
  const auto reserve_packet = [&](size_t size) {
    return frames.size() < kMaxFramesPerReceive ? AddFrame(device, size, frames)
                                                : queue.pending_packets.emplace_back(size).data();
  };
  const auto split_message = device.is_ethernet ? SplitEthernetMessage : SplitIpMessage;
  bool is_empty = false;
  for (size_t read_count = 0; !is_empty && read_count < kFramesPerReceive && frames.size() < kFramesPerReceive;
       ++read_count) {
    const ssize_t size = ReadMessage(queue_id, queue);
    if (size < 0 && errno == EBADFD) {
      if (queue.index == 0) spdlog::warn("the TUN device of port {} was deleted", ToNumber(device.port));
      queues_.erase(found);
      return false;
    }
    // A packet socket reports once that its device went down, and each packet whose offload it cannot describe.
    if (size < 0 && device.is_ethernet && errno == ENETDOWN) continue;
    const bool is_unreadable = size < 0 && device.is_ethernet && errno == EINVAL;
    is_empty = size <= 0 && !is_unreadable;
    if (is_unreadable || (!is_empty && !split_message(std::span(read_buffer_).first(size), reserve_packet))) {
      ++malformed_message_count_;
      handlers_.on_malformed_message(device);
    }
  }
  has_read_home_queue_ |= this == queue.home_reader;
  const bool is_moving = SelectReader(queue, frames.size()) != this && queue.pending_packets.empty();
  if (!is_moving && !is_empty) return true;
  (is_moving ? moving_queue_ids_ : emptied_queue_ids_).push_back(queue_id);
  return false;
}

// A VM can enlarge its device's header with TUNSETVNETHDRSZ, and some kernels skip the extra bytes instead of writing
// them. What the buffer held there is then taken for the VM's packet, so it must not be from another device.
ssize_t TunReader::ReadMessage(uint64_t queue_id, const Queue& queue) {
  if (std::exchange(dirty_queue_id_, queue_id) != queue_id)
    std::memset(read_buffer_.data(), 0, std::exchange(dirty_byte_count_, 0));
  const ssize_t size =
      handlers_.read_message(queue.device->queues[queue.index].get(), read_buffer_.data(), read_buffer_.size());
  if (size > 0) dirty_byte_count_ = std::max<size_t>(dirty_byte_count_, size);
  return size;
}

const TunReader* TunReader::SelectReader(Queue& queue, size_t frame_count) const {
  const bool has_backlog = frame_count >= kMinBacklogFrameCount;
  if (this == queue.home_reader) return has_backlog ? queue.backlog_reader : this;
  const Instant now = BootClock::now();
  if (has_backlog) queue.backlog_time = now;
  return now < queue.backlog_time + kBacklogTimeout ? this : queue.home_reader;
}

void TunReader::MoveQueues() {
  for (const uint64_t id : std::exchange(moving_queue_ids_, {})) {
    const auto removed = queues_.extract(id);
    if (!removed) continue;
    const Assignment& assignment = removed.mapped();
    (this == assignment.home_reader ? assignment.backlog_reader : assignment.home_reader)->AddQueue(assignment);
  }
}

void TunReader::ResumeWatchers() {
  for (const uint64_t id : emptied_queue_ids_) {
    if (const auto found = queues_.find(id); found != queues_.end()) found->second.watcher->Resume();
  }
  emptied_queue_ids_.clear();
  has_read_home_queue_ = false;
}

bool TunReader::ReceivePending(std::vector<datapath::Datagram>& frames) {
  for (auto& [id, queue] : queues_) {
    if (queue.pending_packets.empty()) continue;
    TakePendingPackets(queue, frames);
    return true;
  }
  return false;
}

uint8_t* TunReader::AddFrame(const AttachedDevice& device, size_t packet_size,
                             std::vector<datapath::Datagram>& frames) {
  const size_t size = packet::kVmLinkHeaderSize + packet_size;
  uint8_t* const frame = frame_arena_.Allocate(size);
  packet::Store<uint64_t>(frame, ToNumber(device.port));
  frames.push_back({device.is_ethernet ? datapath::kEthernetSource : Endpoint{}, {frame, size}});
  return frame + packet::kVmLinkHeaderSize;
}

void TunReader::TakePendingPackets(Queue& queue, std::vector<datapath::Datagram>& frames) {
  frame_arena_.Reset();
  for (auto& pending = queue.pending_packets; !pending.empty() && frames.size() < kMaxFramesPerReceive;
       pending.pop_front()) {
    std::ranges::copy(pending.front(), AddFrame(*queue.device, pending.front().size(), frames));
  }
}

}  // namespace epochwall::vswitch
