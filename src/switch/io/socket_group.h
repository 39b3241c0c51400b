// The kernel's receive queues for one UDP address: an SO_REUSEPORT group that a BPF program steers by tenant.
//
// A full queue drops blindly, so a tenant that floods must not share one. Tenants start in a shared queue, which costs
// one system call for all of them. One whose backlog there reaches kIsolationBacklog gets a queue of its own, long
// before the shared one is full, and keeps it until it has had no backlog for kIsolationTimeout. Nothing is hashed:
// the program lists the keys, or only those with a backlog if it cannot hold all. Peer messages get a queue when the
// whole backlog reaches that size, until no queue has one.
//
// The kernel steers a GSO message whole. A tenant whose hypervisor puts its frames in one message with another's
// therefore stays in the shared queue, or they would be reordered. If such tenants flood, the others leave instead,
// and the reader drops the flooders' datagrams before the queue is full.
// See journal/tenant-queues.md.
//
// One thread reads the queues. Another may export them, change the keys, maintain them and read the counts.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/adaptive_mutex.h"
#include "common/local_socket.h"
#include "common/prefetch_list.h"
#include "common/relaxed.h"
#include "proto/handover.pb.h"
#include "switch/io/fair_scheduler.h"
#include "switch/io/steering_program.h"
#include "switch/io/udp_socket.h"

namespace epochwall::vswitch {

class SocketGroup {
 public:
  // A backlog is what is read from a queue before it runs empty: one unit for each datagram and one for each KiB.
  static constexpr uint64_t kIsolationBacklog = 256;
  static constexpr Duration kIsolationTimeout = 60s;

  // The kernel counts messages and does not say whose. `packet_count` is exact for a tenant's own queue without GSO,
  // and otherwise follows from the messages that were read.
  using OverflowHandler = std::function<void(TenantId tenant, uint64_t packet_count)>;

  struct Read {
    size_t queue_index = 0;                // Of the queue that was asked for, or of a predecessor.
    bool has_emptied_predecessor = false;  // Of the datagrams that had to be read first.
  };

  using QueueList = google::protobuf::RepeatedPtrField<proto::ReceiveQueue>;

  // Throws if `address` cannot be bound.
  SocketGroup(Endpoint address, LinkLayout layout, UdpReceiver::Buffers buffers, OverflowHandler on_overflow);
  // Continues with the sockets that another process exported.
  SocketGroup(const QueueList& queues, LocalMessage& message, LinkLayout layout, UdpReceiver::Buffers buffers,
              OverflowHandler on_overflow);

  void ExportQueues(QueueList& queues, DescriptorList& descriptors) const;
  // Whether an export from before the last TakeExportChange is outdated.
  bool HasExportChanged() const { return has_export_changed_; }
  bool TakeExportChange() { return has_export_changed_ && has_export_changed_.exchange(false); }

  // A key may be added several times, and must then be removed as often.
  void AddKey(uint64_t key, TenantId tenant);
  void RemoveKey(uint64_t key);
  // Must follow those two.
  void UpdateSteering();

  // Appends the queue's next datagrams, which are valid until the buffers are used again. Returns true if it may hold
  // more. May add queues.
  bool Receive(Instant now, size_t queue_index, std::vector<datapath::Datagram>& datagrams);
  // The reader may replace them, to keep the last datagrams.
  UdpReceiver::Buffers& buffers() { return buffers_; }
  Read last_read() const { return last_read_; }
  // Sizes the queue's next batches by how long the last one took to process.
  void RecordBatchTime(size_t queue_index, Duration time);
  // Reports any overflow that Receive has not, and returns a tenant without a backlog to the shared queue.
  void Maintain(Instant now);

  // Queues are never removed, because the kernel would renumber the others.
  size_t queue_count() const { return queues_.size(); }
  const FileDescriptor& GetSocket(size_t queue_index) const { return queues_[queue_index]->socket; }
  TenantId GetAccount(size_t queue_index) const { return queues_[queue_index]->account; }
  // Read since the last call. A GRO message counts once.
  size_t TakeMessageCount() { return std::exchange(message_count_, 0); }
  // In messages.
  uint64_t overflow_count() const { return overflow_count_; }
  size_t GetIsolatedTenantCount() const;
  void ListHotMemory(PrefetchList& list) const {
    const Queue& queue = GetSharedQueue();
    list.AddBuffers(queues_);
    list.AddMembers(queue.socket, queue.mean_batch_size);
    queue.receiver.ListHotMemory(list);
  }

 private:
  struct Queue {
    Queue(FileDescriptor socket, size_t index, const UdpReceiver::Buffers& buffers)
        : socket(std::move(socket)), index(index), receiver(buffers) {}

    FileDescriptor socket;
    size_t index;
    TenantId account = kSharedAccount;
    // Holds earlier datagrams of a tenant that has moved here, and is read first to keep them in order.
    Queue* predecessor = nullptr;
    std::optional<int64_t> predecessor_byte_count;  // Bounds the buffer memory of those that are still unread.
    size_t message_limit = UdpReceiver::kMaxMessageCount;
    uint64_t backlog = 0;  // Since the queue was empty, or its overflow was reported.
    Instant backlog_time{};
    uint32_t reported_overflow_count = 0;
    // For the mean GRO batch size, since the overflow was reported.
    uint64_t datagram_count = 0;
    uint64_t message_count = 0;
    double mean_batch_size = 1;
    UdpReceiver receiver;
  };
  struct Key {
    TenantId tenant{};
    size_t reference_count = 0;
    bool has_backlog = false;  // It was in the shared queue's backlog while its tenant had a large one.
  };
  using Backlogs = std::map<TenantId, uint64_t>;

  Queue& AddQueue() { return AddQueue(OpenUdpSocket(address_, SocketRole::kGroupMember)); }
  Queue& AddQueue(FileDescriptor socket);
  Queue& GetSharedQueue() const { return *queues_[kSharedQueueIndex]; }
  uint64_t ReadKey(packet::ByteSpan datagram) const;
  TenantId FindTenant(packet::ByteSpan datagram) const;
  static bool AdvancePredecessor(Queue& successor, std::span<const datapath::Datagram> datagrams, bool has_more);
  void TrackBacklog(Instant now, Queue& queue, std::span<const datapath::Datagram> datagrams, bool has_more);
  void FindMixedTenants(Instant now, std::span<const datapath::Datagram> datagrams);
  void AttributeSharedBacklog(Instant now, std::span<const datapath::Datagram> datagrams);
  void ShedSharedBacklog(std::vector<datapath::Datagram>& datagrams, size_t first_index);
  void ShedUnisolatedFloods(std::vector<datapath::Datagram>& datagrams, size_t first_index);
  void ShedTenant(TenantId tenant, std::vector<datapath::Datagram>& datagrams, size_t first_index);
  void IsolatePeerMessages(Instant now);
  void IsolateTenant(Instant now, TenantId tenant);
  void IsolateKeys(Instant now, std::span<const TenantId> tenants);
  void ReleaseTenant(TenantId tenant);
  void AttachProgram();
  void AttachStaleProgram();
  void ReportOverflow(Queue& queue);
  // The handler may wait for a thread that is changing the keys, so this unlocks first.
  void CallOverflowHandler(std::unique_lock<AdaptiveMutex> lock);

  mutable AdaptiveMutex mutex_;
  Endpoint address_;
  const LinkLayout layout_;
  std::atomic<bool> is_program_stale_ = false;
  std::atomic<bool> has_export_changed_ = false;
  UdpReceiver::Buffers buffers_;
  const OverflowHandler on_overflow_;
  std::vector<std::unique_ptr<Queue>> queues_;
  std::vector<uint32_t> free_indexes_;
  absl::flat_hash_map<uint64_t, Key> keys_;
  absl::flat_hash_map<TenantId, uint32_t> isolated_;    // To the queue's index.
  absl::flat_hash_map<TenantId, Instant> mixed_times_;  // When each was last in a message with another tenant.
  Backlogs shared_backlogs_;
  uint64_t mixed_backlog_ = 0;
  double min_shared_usage_ = 1;  // The shared queue's least buffer usage, since it was empty.
  bool isolates_peer_messages_ = false;
  bool has_program_ = false;
  bool lists_all_keys_ = true;  // Otherwise the keys without `has_backlog` stay in the shared queue.
  Instant retry_time_{};        // After a failure to isolate.
  size_t message_count_ = 0;
  Read last_read_;
  std::vector<std::pair<TenantId, uint64_t>> overflows_;  // For the handler.
  Relaxed<uint64_t> overflow_count_;
};

}  // namespace epochwall::vswitch
