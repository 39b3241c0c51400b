// Watches and reads one worker's queues of TUN devices, and turns their messages into VM-link frames.
//
// A wake-up costs more than a small packet, so a device's light queues share one reader, its home. A queue with a
// backlog moves to a reader that none of the others would move to, or that the queue balancer has chosen, and
// returns once it is light again. Requests and replies build no backlog in any one queue, so queues also leave a busy
// home, one at a time.
#pragma once

#include <unistd.h>

#include <list>

#include "common/event_loop.h"
#include "switch/io/tun_ports.h"
#include "switch/packet/packet_arena.h"

namespace epochwall::vswitch {

class TunReader {
 public:
  struct Assignment {
    std::shared_ptr<const AttachedDevice> device;
    size_t index = 0;  // In the device's queues.
    TunReader* home_reader = nullptr;
  };
  struct Handlers {
    // The owner then calls Receive until it returns false, and then MoveQueues and ResumeWatchers.
    std::function<void(TenantId tenant, uint64_t queue_id)> on_readable;
    std::function<void(const AttachedDevice& device)> on_malformed_message;
    ssize_t (*read_message)(int descriptor, void* buffer, size_t size) = read;  // A test imitates other kernels.
  };

  TunReader(EventLoop& loop, Handlers handlers) : loop_(loop), handlers_(std::move(handlers)) {}

  // Any thread may call these three.
  void AddQueue(Assignment assignment);
  void RemoveDetachedQueues();
  uint64_t malformed_message_count() const { return malformed_message_count_; }

  // Appends frames, which are valid until the next call. Returns true if this reader should read more.
  bool Receive(uint64_t queue_id, std::vector<datapath::Datagram>& frames);
  // Must follow the processing of received frames. Adds the `time` that they and the Receive took to the queue's load.
  void RecordBusyTime(uint64_t queue_id, Duration time);
  // As Receive, for any queue, but only with frames that have already left their device. Returns false if none has.
  bool ReceivePending(std::vector<datapath::Datagram>& frames);
  // Since the last ResumeWatchers.
  bool has_read_home_queue() const { return has_read_home_queue_; }
  // Watches the queues again that Receive has emptied.
  void ResumeWatchers();
  // The next queue that is read at its home within a few milliseconds leaves it.
  void RequestOffload(Instant now);
  bool HasMovingQueue() const { return !moving_queues_.empty(); }
  // Gives those queues to their next reader. Every received frame must have been sent, so that none is overtaken.
  void MoveQueues();

 private:
  struct Queue : Assignment {
    ArrivalBound& arrivals() const { return device->arrivals[index]; }
    DeviceQueueState& state() const { return device->queue_states[index]; }

    Instant backlog_time{};   // When it last had a backlog or a high rate, or moved to this reader.
    size_t packet_count = 0;  // Since then.
    std::unique_ptr<ReadWatcher> watcher;
    std::list<packet::Bytes> pending_packets;  // The rest of a burst that had too many segments for one turn.
    Instant batch_read_time{};                 // For its ReadProgress, once the last batch has been processed.
  };

  // Records a Receive of `packet_count` packets, and returns the reader for the next one.
  TunReader* SelectReader(Queue& queue, size_t packet_count);
  // These two are for the queue's ReadProgress. The first follows reads that have left more in the device.
  static void RecordBacklog(Queue& queue, Instant start_time, size_t message_count, size_t byte_count);
  static void FinishBatch(Queue& queue);
  // Keeps the ArrivalBounds of idle queues recent, while there is an external device.
  void ProbeExternalQueues();
  // Reads into `read_buffer_`, and returns as `read` does.
  ssize_t ReadMessage(uint64_t queue_id, const Queue& queue);
  void TakePendingPackets(Queue& queue, std::vector<datapath::Datagram>& frames);
  // Adds the frames of the message in `read_buffer_`. Returns false if it is inconsistent.
  bool AddMessage(Queue& queue, std::span<uint8_t> message, std::vector<datapath::Datagram>& frames);
  // These two return the space for the packet.
  uint8_t* AddFrame(const AttachedDevice& device, size_t packet_size, std::vector<datapath::Datagram>& frames);
  uint8_t* StartFrame(const AttachedDevice& device, std::span<uint8_t> frame, std::vector<datapath::Datagram>& frames);

  bool has_read_home_queue_ = false;
  std::optional<Instant> offload_expiry_;
  std::vector<uint64_t> emptied_queue_ids_;
  std::vector<std::pair<uint64_t, TunReader*>> moving_queues_;  // IDs and next readers.
  EventLoop& loop_;
  Handlers handlers_;
  Timer probe_timer_{loop_};
  std::map<uint64_t, Queue> queues_;  // IDs are never reused, so a turn may outlive its queue.
  uint64_t next_queue_id_ = 0;
  std::vector<uint8_t> read_buffer_;
  // `read_buffer_` is zero except for this many leading bytes, which are from this queue.
  size_t dirty_byte_count_ = 0;
  uint64_t dirty_queue_id_ = 0;
  packet::PacketArena frame_arena_;
  // These two are of the Receive in progress. A burst is one frame, but counts as its segments.
  size_t packet_count_ = 0;
  bool is_read_buffer_in_use_ = false;  // A frame refers to it.
  std::atomic<uint64_t> malformed_message_count_ = 0;
};

}  // namespace epochwall::vswitch
