// The kernel's receive queues for one UDP address: an SO_REUSEPORT group that a BPF program steers.
//
// A full queue drops blindly, so tenants must not share one, and a flow stays in order only while it has one queue. The
// kernel steers a GSO message whole, so a queue's owner is something that all of a message's datagrams have in common:
//
//   the tunnel    a tenant, with a queue for each flow class if the switch has had several workers
//   the VM link   a source address
//
// An owner gets its queues with its first port. Other datagrams go to the default queue, and peer messages to one of
// their own.
//
// Tenants may share a VM-link address. One of them that builds a backlog there gets a queue for its port numbers,
// unless the sender mixes tenants in its GSO messages, whose frames that would reorder. See
// journal/worker-independence.md.
#pragma once

#include <deque>
#include <set>

#include "common/local_socket.h"
#include "proto/handover.pb.h"
#include "switch/io/link_reader.h"
#include "switch/io/queue_balancer.h"
#include "switch/io/steering_program.h"

namespace epochwall::vswitch {

// For the control thread, which also reads the queues without an owner.
class SocketGroup {
 public:
  // Further owners use the default queue, as do those for which there is no descriptor or no space in the program.
  static constexpr size_t kMaxOwnerCount = 512;
  // An owner keeps its queues this long after its last port, for late packets and for a policy that is still loading.
  static constexpr Duration kRetentionTime = 60s;

  using QueueList = google::protobuf::RepeatedPtrField<proto::ReceiveQueue>;

  // Throws if `address` cannot be bound. `reports_arrival_times` is ReceiveQueue's.
  SocketGroup(Endpoint address, bool is_tunnel, size_t thread_count, bool reports_arrival_times = false);
  // Continues with the sockets that another process exported.
  SocketGroup(const QueueList& queues, LocalMessage& message, bool is_tunnel, size_t thread_count,
              bool reports_arrival_times = false);

  void ExportQueues(QueueList& queues, DescriptorList& descriptors) const;

  // Counts a port of `tenant`. The program sends `steering_key` to the owner's queues; `tenant_key` is
  // TenantDirectory's.
  struct Reference {
    uint64_t owner = 0;
    uint64_t steering_key = 0;
    uint64_t tenant_key = 0;
    TenantId tenant{};
  };
  void AddReference(const Reference& reference);
  void RemoveReference(const Reference& reference);
  // For ReceiveQueue::FloodHandler.
  void HandleFloodReport(uint32_t queue_index, TenantId tenant);
  // Must follow those three, and run every second. Returns true if an earlier export is outdated.
  bool UpdateSteering(Instant now);

  // A new queue's flows may have earlier datagrams in a queue without an owner, so it gets its reader only once those
  // have been read. All that the control thread has read must have been sent before TakeAssignments.
  bool HasNewAssignments() const { return are_assignments_stale_ || CanActivateQueues(); }
  // One for each thread.
  std::vector<LinkReader::Assignment> TakeAssignments();

  // Appends the loads of the workers' queues since the last call.
  void TakeLoads(std::vector<QueueLoad>& loads);
  // A queue is in no assignment between these two. Its old reader must release it, and send what it has read.
  void StartMove(uint32_t queue_index) { moving_indexes_.insert(queue_index); }
  void FinishMove(uint32_t queue_index, size_t reader_index);

  // No packet that is in a socket, or has been read but not processed, arrived earlier.
  Instant GetMinArrivalTime() const;
  size_t queue_count() const { return queues_.size(); }
  const FileDescriptor& GetSocket(size_t queue_index) const { return queues_[queue_index].socket; }
  // In messages.
  uint64_t GetOverflowCount() const;
  size_t CountOwnersWithoutQueue() const;

 private:
  // Of one tenant at a shared address. It is freed when it has no port.
  struct FlooderQueue {
    uint32_t index = kDefaultQueueIndex;
    std::set<uint64_t> ports;
  };
  struct Owner {
    uint32_t first_index = kDefaultQueueIndex;  // Of `queues_per_owner_` consecutive queues, unless it has none.
    std::set<uint64_t> steering_keys;
    std::map<TenantId, size_t> reference_counts;
    std::map<TenantId, FlooderQueue> flooder_queues;
    Instant expiry = Instant::max();
  };
  struct TenantKey {
    TenantId tenant{};
    uint64_t owner = 0;
    size_t reference_count = 0;
  };

  ReceiveQueue& AddQueue(FileDescriptor socket);
  void StartSteering();
  void ImportOwners(const QueueList& queues);
  bool ExpireOwners(Instant now);
  std::vector<Owner*> AllocateQueues(Instant now);
  // Throws if there is no descriptor to spare.
  void AddFreeQueues();
  void AdoptUnexportedQueues();
  void FreeQueues(Owner& owner);
  void FreeQueue(uint32_t first_index);
  void AddFlooderQueue(uint64_t address, Owner& owner, TenantId tenant);
  size_t GetReaderIndex(uint32_t queue_index) const;
  bool TryAttachProgram() const;
  void UpdateAccounts(const Owner& owner);
  void StartDrain();
  bool CanActivateQueues() const;
  LinkReader::QueueDirectory BuildQueueDirectory() const;

  Endpoint address_;
  const bool is_tunnel_;
  const bool reports_arrival_times_;
  const size_t thread_count_;
  uint32_t queues_per_owner_;
  std::deque<ReceiveQueue> queues_;          // None is ever closed, because the kernel would renumber the others.
  uint32_t added_queue_count_ = 0;           // For owners, by this process.
  std::vector<uint32_t> unowned_indexes_;    // Sorted.
  std::deque<uint32_t> free_first_indexes_;  // The longest unused first.
  std::set<uint32_t> active_indexes_;        // Those that have a reader.
  std::deque<std::vector<uint32_t>> waiting_indexes_;  // Each list becomes active after a drain of the active unowned.
  std::set<uint32_t> moving_indexes_;
  std::map<uint32_t, size_t> moved_readers_;  // By the queue's index.
  std::vector<Duration> taken_busy_times_;    // Likewise.
  std::map<uint64_t, Owner> owners_;
  std::vector<LinkReader::QueueSplit> new_splits_;
  absl::flat_hash_map<uint64_t, TenantKey> tenant_keys_;
  std::shared_ptr<const TenantDirectory> directory_ = std::make_shared<TenantDirectory>(is_tunnel_);
  bool is_program_stale_ = false;
  bool has_inherited_program_ = false;
  bool is_directory_stale_ = false;
  bool are_assignments_stale_ = true;
  Instant directory_time_{};      // The earliest for the next copy.
  Instant allocation_time_{};     // The earliest for the next attempt after a failure.
  Instant flooder_retry_time_{};  // Likewise.
  Instant maintenance_time_{};
};

}  // namespace epochwall::vswitch
