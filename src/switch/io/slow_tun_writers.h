// Takes the TUN writes of tenants with slow VMs off the workers.
//
// A write runs the VM's receive path, including its firewall, on the calling thread, so the VM decides how long it
// takes. A tenant whose writes are slow gets a queue and a thread of its own, until they have been fast for a while.
// All workers then add to that queue, which keeps flows in order. The tenant's devices share the thread's time equally.
//
// A message may wait for longer than an edit may take. One that a barrier or the end of its lease has overtaken is
// therefore judged again just before its write, and a barrier waits only for the write in progress. See
// journal/bugs/guests-guest-firewall-hangs-switch.md and journal/bugs/slow-vm-backlog-dropped-by-edit.md.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <thread>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "common/clock.h"
#include "common/ids.h"
#include "switch/io/packet_processor.h"
#include "switch/io/send_counters.h"
#include "switch/packet/bytes.h"

namespace epochwall::vswitch {

struct AttachedDevice;

// Times one thread's writes. Only CPU time counts, because the thread may be preempted or paused during a write.
class SlowWriteDetector {
 public:
  void StartWrite();
  // Returns the write's CPU time if it shows that the tenant is slow, and otherwise zero.
  Duration FinishWrite(TenantId tenant, size_t packet_count);
  void ForgetTenants() { loads_.clear(); }

 private:
  // A leaky bucket.
  struct Load {
    Duration excess_time{};
    Instant update_time{};
  };

  Instant start_time_{};
  // Reading the CPU time is a system call, so one reading serves several writes.
  Duration cpu_time_{};
  Instant cpu_read_time_{};
  absl::flat_hash_map<TenantId, Load> loads_;
};

// Thread-safe.
class SlowTunWriters {
 public:
  struct Message {
    TenantId tenant{};
    std::shared_ptr<const AttachedDevice> device;
    uint32_t flow_hash = 0;
    packet::Bytes bytes;        // Of one write.
    packet::Bytes first_frame;  // Describes a drop.
    size_t packet_count = 0;
    Instant lease_expiry{};
    uint64_t passed_barrier = 0;  // The last delivery barrier that started before the packets were reserved.
    std::vector<datapath::DeliveryRecord> records;
    bool was_voided = false;
    std::optional<SendResult> result;
    datapath::DropReason refusal = datapath::DropReason::kReceiveOverflow;  // If `result` stays empty.
  };
  using Backlog = std::vector<const Message*>;

  ~SlowTunWriters();

  // Waits for the calls of the previous one. While it is null, the messages that need a new verdict wait.
  void SetProcessor(PacketProcessor* processor);
  // `write_time` is from a SlowWriteDetector. Does nothing if no thread can be created.
  void StartWriter(TenantId tenant, Duration write_time);
  // Returns false if the tenant has no writer, and then all of its earlier messages are finished.
  bool TryEnqueue(TenantId tenant, absl::FunctionRef<Message()> make_message);
  bool HasUnfinishedMessages(TenantId tenant) const;
  bool has_finished_messages() const { return has_finished_messages_.load(std::memory_order_relaxed); }
  std::vector<Message> TakeFinishedMessages();
  void StartBarrier(uint64_t barrier, absl::FunctionRef<bool(TenantId)> is_affected);
  bool HasPassedBarrier(uint64_t barrier) const;

  // No write starts until ResumeWrites. Waits, up to a timeout, for those in progress.
  void SuspendWrites();
  void ResumeWrites();
  // Each tenant's messages whose writes have not started, its shortest queue first. Valid until ResumeWrites.
  std::vector<Backlog> ListBacklogs() const;
  std::vector<TenantId> ListBackloggedTenants() const;
  // Between these two, the tenant's new messages wait, because the previous process's will precede them.
  void AwaitInheritedMessages(TenantId tenant);
  void FinishInheritance(absl::FunctionRef<std::shared_ptr<const AttachedDevice>(PortId)> find_device);
  // A previous process's message waits for a device of its port, until it is too old to be written.
  void AddInheritedMessage(PortId port, Message message);
  void EnqueueInheritedMessages(const std::shared_ptr<const AttachedDevice>& device);
  void ExpireInheritedMessages(Instant now);

 private:
  struct DeviceQueue {
    std::deque<Message> messages;
    size_t byte_count = 0;
    Duration virtual_time{};  // Of start-time fair queueing.
  };
  // The last wait, unless a lease has ended it.
  struct LeaseWait {
    Instant start_time;
    Epoch epoch = 0;
    int retry_count = 0;  // Unlike elapsed time, a pause does not raise it.
  };
  struct Writer {
    DeviceQueue& GetQueue(const AttachedDevice* device) {
      return queues.try_emplace(device, DeviceQueue{.virtual_time = virtual_time}).first->second;
    }
    void AddMessage(DeviceQueue& queue, Message message);

    std::map<const AttachedDevice*, DeviceQueue> queues;  // None is empty.
    size_t message_count = 0;
    size_t byte_count = 0;
    Duration virtual_time{};
    const Message* current_message = nullptr;
    std::optional<uint64_t> write_barrier;  // The last barrier that the verdict of `current_message` follows.
    uint64_t last_barrier = 0;              // That may affect the tenant.
    Instant stop_time{};
    bool awaits_inherited_messages = false;
    std::optional<LeaseWait> lease_wait;  // Only for `thread`.
    std::condition_variable has_work;
    std::jthread thread;
  };

  // Needs `mutex_`. Returns null if no thread can be created.
  Writer* GetOrStartWriter(TenantId tenant, Duration write_time);
  void RunWriter(TenantId tenant, Writer& writer);
  // Returns false if there is no verdict yet. A refused message gets no lease.
  bool TryRevalidateDelivery(Writer& writer, Message& message);
  void FinishMessage(Message message);

  std::atomic<size_t> writer_count_ = 0;
  std::atomic<uint64_t> last_barrier_ = 0;
  std::shared_mutex processor_mutex_;
  PacketProcessor* processor_ = nullptr;
  std::atomic<bool> has_finished_messages_ = false;
  mutable std::mutex mutex_;
  std::condition_variable has_progress_;
  bool is_stopping_ = false;
  bool is_suspended_ = false;
  bool is_inheriting_ = false;
  std::map<TenantId, Writer> writers_;
  std::map<PortId, std::vector<Message>> inherited_messages_;
  Instant inherited_expiry_{};
  std::vector<Message> finished_messages_;
  std::jthread stopped_thread_;  // The next one to stop joins it.
};

}  // namespace epochwall::vswitch
