#include "switch/io/tun_reader.h"

#include <poll.h>

#include "common/logging.h"
#include "switch/io/fair_scheduler.h"
#include "switch/io/tun_offload.h"
#include "switch/io/udp_socket.h"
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
// From this rate on, a reader polls between packets, so the queue costs it no wake-ups.
constexpr size_t kMinPacketCountPerTimeout = 128;
constexpr Duration kOffloadTimeout = 5ms;
constexpr Duration kProbeInterval = 100ms;

// A larger burst is worth a turn of its own, and so needs no copy.
constexpr size_t kMaxCopiedBurstSize = 16 << 10;

void SetArrivalTimes(const ArrivalBound& bound, std::vector<datapath::Datagram>& frames) {
  const auto time = std::chrono::floor<datapath::CoarseInstant::duration>(bound.min_arrival_time());
  for (datapath::Datagram& frame : frames) frame.min_arrival_time = time;
}

}  // namespace

void TunReader::AddQueue(Assignment assignment) {
  loop_.Dispatch([this, assignment = std::move(assignment)] {
    if (assignment.device->is_detached) return;
    read_buffer_.resize(kMaxMessageSize);
    const uint64_t id = next_queue_id_++;
    Queue& queue = queues_[id] = {assignment, BootClock::now()};
    queue.state().reader = this;
    // So that a new switch does not take the queue's next frames for a backlog from before its start.
    queue.state().progress.HasReadUntil(queue.device->queues[queue.index], BootClock::now() - datapath::kMaxInputSkew);
    queue.watcher = std::make_unique<ReadWatcher>(loop_, queue.device->queues[queue.index].get(), [this, &queue, id] {
      queue.watcher->Suspend();
      // Under that account, a backlog makes every tenant's packets wait for larger GSO messages.
      const bool is_external = queue.device->port == datapath::kExternalPort;
      handlers_.on_readable(is_external ? kSharedAccount : queue.device->tenant.load(), id);
    });
    if (queue.device->port == datapath::kExternalPort) ProbeExternalQueues();
  });
}

void TunReader::ProbeExternalQueues() {
  const Instant now = BootClock::now();
  for (auto& [id, queue] : queues_) {
    if (queue.device->port != datapath::kExternalPort) continue;
    pollfd request{queue.device->queues[queue.index].get(), POLLIN};
    if (queue.pending_packets.empty() && poll(&request, 1, 0) == 0) queue.arrivals().RecordEmptyQueue(now);
    queue.state().progress.HasReadUntil(queue.device->queues[queue.index], now);
    probe_timer_.StartAt(now + kProbeInterval, [this] { ProbeExternalQueues(); });
  }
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
  const bool is_external = device.port == datapath::kExternalPort;
  const Instant start_time = BootClock::now();
  queue.state().progress.StartBatch();
  bool is_empty = false;
  size_t read_count = 0;
  size_t byte_count = 0;
  for (; !is_empty && read_count < kFramesPerReceive && packet_count_ < kFramesPerReceive && !is_read_buffer_in_use_;
       ++read_count) {
    const ssize_t size = ReadMessage(queue_id, queue);
    if (size < 0 && errno == EBADFD) {
      if (queue.index == 0) spdlog::warn("the TUN device of port {} was deleted", ToNumber(device.port));
      queue.state().progress.FinishBatch(Instant::max());
      queues_.erase(found);
      return false;
    }
    // A packet socket reports once that its device went down, and each packet whose offload it cannot describe.
    if (size < 0 && device.is_ethernet && errno == ENETDOWN) continue;
    const bool is_unreadable = size < 0 && device.is_ethernet && errno == EINVAL;
    byte_count += std::max<ssize_t>(size, 0);
    is_empty = size <= 0 && !is_unreadable;
    if (is_unreadable || (!is_empty && !AddMessage(queue, std::span(read_buffer_).first(size), frames))) {
      ++malformed_message_count_;
      handlers_.on_malformed_message(device);
    }
  }
  if (is_external) {
    SetArrivalTimes(queue.arrivals(), frames);
    if (queue.pending_packets.empty())
      is_empty ? queue.arrivals().RecordEmptyQueue(start_time)
               : queue.arrivals().RecordReads(BootClock::now(), read_count);
  }
  if (is_empty) {
    queue.state().backlog.RecordEmptyQueue();
    queue.batch_read_time = start_time;
  } else {
    RecordBacklog(queue, start_time, read_count, byte_count);
  }
  if (frames.empty()) FinishBatch(queue);
  has_read_home_queue_ |= this == queue.home_reader;
  if (TunReader* const reader = SelectReader(queue, packet_count_); reader != this && queue.pending_packets.empty()) {
    moving_queues_.emplace_back(queue_id, reader);
    return false;
  }
  if (is_empty) emptied_queue_ids_.push_back(queue_id);
  return !is_empty;
}

// A packet socket's capacity is in bytes, and a TUN device's in messages.
void TunReader::RecordBacklog(Queue& queue, Instant start_time, size_t message_count, size_t byte_count) {
  const bool is_socket = queue.device->is_ethernet;
  const auto size = static_cast<int64_t>(is_socket ? byte_count + message_count * kMinMessageOverhead : message_count);
  queue.batch_read_time =
      queue.state().backlog.RecordReads(start_time, queue.state().progress.GetReadTime(), size, [&] {
        return static_cast<int64_t>(is_socket ? GetReceiveQueueSize(queue.device->queues[queue.index])
                                              : kVmQueueLength);
      });
}

void TunReader::FinishBatch(Queue& queue) {
  if (queue.pending_packets.empty()) queue.state().progress.FinishBatch(queue.batch_read_time);
}

void TunReader::RecordBusyTime(uint64_t queue_id, Duration time) {
  const auto found = queues_.find(queue_id);
  if (found == queues_.end()) return;
  FinishBatch(found->second);
  Relaxed<Duration>& busy_time = found->second.state().busy_time;
  busy_time = Duration(busy_time) + std::min(time, kMaxBatchBusyTime);
}

bool TunReader::AddMessage(Queue& queue, std::span<uint8_t> message, std::vector<datapath::Datagram>& frames) {
  const AttachedDevice& device = *queue.device;
  std::optional<packet::EthernetHeader> ethernet_header;
  if (device.is_ethernet) {
    ethernet_header = RemoveEthernetHeader(message);
    if (!ethernet_header) return false;
  }
  const packet::ByteSpan prefix = ethernet_header ? packet::ByteSpan(ethernet_header->bytes()) : packet::ByteSpan();
  const auto reserve_packet = [&](size_t size) {
    uint8_t* const bytes = packet_count_ < kMaxFramesPerReceive
                               ? AddFrame(device, prefix.size() + size, frames)
                               : queue.pending_packets.emplace_back(prefix.size() + size).data();
    return std::ranges::copy(prefix, bytes).out;
  };
  const uint16_t gso_size = GetPlainGsoSize(message);
  if (gso_size == 0) return SplitTunMessage(message, reserve_packet);

  const std::span burst = message.subspan(sizeof(OffloadHeader));
  if (burst.size() <= kMaxCopiedBurstSize) {
    std::memcpy(reserve_packet(burst.size()), burst.data(), burst.size());
  } else {  // The device's headers are the frame's headroom.
    static_assert(sizeof(OffloadHeader) >= packet::kVmLinkHeaderSize);
    const std::span frame(burst.data() - prefix.size() - packet::kVmLinkHeaderSize, std::to_address(burst.end()));
    std::ranges::copy(prefix, StartFrame(device, frame, frames));
    is_read_buffer_in_use_ = true;
  }
  frames.back().gso_size = gso_size;
  packet_count_ += packet::CountSegments(burst, gso_size) - 1;
  return true;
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

void TunReader::RequestOffload(Instant now) { offload_expiry_ = now + kOffloadTimeout; }

TunReader* TunReader::SelectReader(Queue& queue, size_t packet_count) {
  TunReader* const backlog_reader = queue.state().backlog_reader;
  const bool has_backlog = packet_count >= kMinBacklogFrameCount;
  if (this == queue.home_reader) {
    if (has_backlog) return backlog_reader;
    if (!offload_expiry_ || this == backlog_reader) return this;
    return BootClock::now() < std::exchange(offload_expiry_, std::nullopt) ? backlog_reader : this;
  }
  const Instant now = BootClock::now();
  queue.packet_count += packet_count;
  if (has_backlog || queue.packet_count >= kMinPacketCountPerTimeout) {
    queue.backlog_time = now;
    queue.packet_count = 0;
  }
  return now < queue.backlog_time + kBacklogTimeout ? backlog_reader : queue.home_reader;
}

void TunReader::MoveQueues() {
  for (const auto& [id, reader] : std::exchange(moving_queues_, {})) {
    if (const auto removed = queues_.extract(id)) reader->AddQueue(removed.mapped());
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
    if (queue.device->port == datapath::kExternalPort) SetArrivalTimes(queue.arrivals(), frames);
    return true;
  }
  return false;
}

uint8_t* TunReader::AddFrame(const AttachedDevice& device, size_t packet_size,
                             std::vector<datapath::Datagram>& frames) {
  const size_t size = packet::kVmLinkHeaderSize + packet_size;
  return StartFrame(device, {frame_arena_.Allocate(size), size}, frames);
}

uint8_t* TunReader::StartFrame(const AttachedDevice& device, std::span<uint8_t> frame,
                               std::vector<datapath::Datagram>& frames) {
  packet::Store<uint64_t>(frame.data(), ToNumber(device.port));
  frames.push_back({device.is_ethernet ? datapath::kEthernetSource : Endpoint{}, frame});
  ++packet_count_;
  return frame.data() + packet::kVmLinkHeaderSize;
}

void TunReader::TakePendingPackets(Queue& queue, std::vector<datapath::Datagram>& frames) {
  frame_arena_.Reset();
  packet_count_ = 0;
  is_read_buffer_in_use_ = false;
  for (auto& pending = queue.pending_packets; !pending.empty() && frames.size() < kMaxFramesPerReceive;
       pending.pop_front()) {
    std::ranges::copy(pending.front(), AddFrame(*queue.device, pending.front().size(), frames));
  }
}

}  // namespace epochwall::vswitch
