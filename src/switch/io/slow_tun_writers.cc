#include "switch/io/slow_tun_writers.h"

#include <algorithm>
#include <ranges>

#include "common/cpu_time.h"
#include "common/logging.h"
#include "switch/io/tun_writer.h"

namespace epochwall::vswitch {
namespace {

// An ordinary VM takes less than this for a write.
constexpr Duration kWriteAllowance = 10us;
constexpr Duration kPacketAllowance = 2us;
// A tenant is slow once the rest exceeds half of the thread's time by kMaxExcessTime. An interrupt can prolong any
// write, so that takes several writes, or one of kMaxWriteTime.
constexpr int kLeakDivisor = 2;
constexpr Duration kMaxExcessTime = 5ms;
constexpr Duration kMaxExcessPerWrite = 2ms;
constexpr Duration kMaxWriteTime = 20ms;
constexpr Duration kCpuReadInterval = 1ms;

// A VM that alternates between slow and fast writes gets about one part in this many of a worker.
constexpr int kWriterTimeFactor = 100;
constexpr Duration kMaxWriterTime = 60s;
// For the writes in progress, while every tenant's packets wait.
constexpr Duration kSuspendTimeout = 250ms;
// A message whose lease ends sooner gets a new one before its write.
constexpr Duration kMinRemainingLeaseTime = 1s;
constexpr Duration kVerdictRetryInterval = 1ms;
// For the first lease after a pause or a restart. A writer waits in vain at most once in kMaxDeliveryRecordAge, because
// on a cut-off host the later messages may have leases.
constexpr Duration kLeaseTimeout = 2s;
// A worker moves its whole backlog here after a pause or a restart.
constexpr size_t kMaxQueuedMessageCount = 32768;
constexpr size_t kMaxQueuedByteCount = 32 << 20;

Instant GetStopTime(Duration write_time) {
  return BootClock::now() + std::min(std::max(write_time, kMaxExcessTime) * kWriterTimeFactor, kMaxWriterTime);
}

}  // namespace

void SlowWriteDetector::StartWrite() {
  start_time_ = BootClock::now();
  if (start_time_ < cpu_read_time_ + kCpuReadInterval) return;
  cpu_read_time_ = start_time_;
  cpu_time_ = GetThreadCpuTime();
}

Duration SlowWriteDetector::FinishWrite(TenantId tenant, size_t packet_count) {
  const Duration allowance = kWriteAllowance + static_cast<int>(packet_count) * kPacketAllowance;
  if (BootClock::now() - start_time_ <= kLeakDivisor * allowance) [[likely]]
    return {};
  // A lower bound: it assumes that the thread ran from the last reading to the start of the write.
  const Duration start_cpu_time = cpu_time_ + (start_time_ - cpu_read_time_);
  cpu_read_time_ = BootClock::now();
  cpu_time_ = GetThreadCpuTime();
  const Duration write_time = std::max(cpu_time_ - start_cpu_time, Duration::zero());

  Load& load = loads_[tenant];
  load.excess_time = std::max(load.excess_time - (start_time_ - load.update_time) / kLeakDivisor, Duration::zero()) +
                     std::min(write_time - write_time / kLeakDivisor - allowance, kMaxExcessPerWrite);
  load.update_time = cpu_read_time_;
  if (load.excess_time < kMaxExcessTime && write_time < kMaxWriteTime) return {};
  load.excess_time = {};
  return write_time;
}

SlowTunWriters::~SlowTunWriters() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  for (auto& [tenant, writer] : writers_) writer.has_work.notify_one();
  has_progress_.wait(lock, [&] { return writers_.empty(); });
}

void SlowTunWriters::SetProcessor(PacketProcessor* processor) {
  const std::lock_guard lock(processor_mutex_);
  processor_ = processor;
}

void SlowTunWriters::StartWriter(TenantId tenant, Duration write_time) {
  const std::lock_guard lock(mutex_);
  GetOrStartWriter(tenant, write_time);
}

SlowTunWriters::Writer* SlowTunWriters::GetOrStartWriter(TenantId tenant, Duration write_time) {
  Writer& writer = writers_[tenant];
  writer.stop_time = std::max(writer.stop_time, GetStopTime(write_time));
  if (writer.thread.joinable()) return &writer;
  try {
    writer.thread = std::jthread([this, tenant, &writer] { RunWriter(tenant, writer); });
    ++writer_count_;
    // A worker may still have frames from before that barrier. StartBarrier accesses the two atomics in reverse order.
    writer.last_barrier = last_barrier_;
    return &writer;
  } catch (const std::system_error& error) {
    spdlog::error("cannot start a thread for the TUN devices of tenant {}: {}", ToNumber(tenant), error.what());
    writers_.erase(tenant);
    return nullptr;
  }
}

bool SlowTunWriters::TryEnqueue(TenantId tenant, absl::FunctionRef<Message()> make_message) {
  if (writer_count_ == 0) [[likely]]
    return false;
  const std::lock_guard lock(mutex_);
  const auto found = writers_.find(tenant);
  if (found == writers_.end()) return false;
  Writer& writer = found->second;
  Message message = make_message();
  DeviceQueue& queue = writer.GetQueue(message.device.get());
  // A device that is below its equal share of a limit may exceed it.
  const size_t queue_count = writer.queues.size();
  if (std::min(writer.message_count, queue.messages.size() * queue_count) >= kMaxQueuedMessageCount ||
      std::min(writer.byte_count, queue.byte_count * queue_count) >= kMaxQueuedByteCount) {
    FinishMessage(std::move(message));
    return true;
  }
  writer.AddMessage(queue, std::move(message));
  return true;
}

void SlowTunWriters::Writer::AddMessage(DeviceQueue& queue, Message message) {
  ++message_count;
  byte_count += message.bytes.size();
  queue.byte_count += message.bytes.size();
  queue.messages.push_back(std::move(message));
  has_work.notify_one();
}

bool SlowTunWriters::TryRevalidateDelivery(Writer& writer, Message& message) {
  const std::shared_lock lock(processor_mutex_);
  std::optional<LeaseWait>& wait = writer.lease_wait;
  Instant expiry = Instant::max();
  for (const datapath::DeliveryRecord& record : message.records) {
    if (processor_ == nullptr) return false;
    const datapath::DeliveryVerdict delivery_verdict = processor_->RevalidateDelivery(record);
    if (delivery_verdict.drop_reason == datapath::DropReason::kLeaseExpired) {
      const Instant now = BootClock::now();
      if (!wait || now >= wait->start_time + datapath::kMaxDeliveryRecordAge) wait = LeaseWait{now, record.epoch};
      if (wait->retry_count++ < kLeaseTimeout / kVerdictRetryInterval) return false;
    }
    if (delivery_verdict.expiry && wait && record.epoch <= wait->epoch) wait.reset();
    if (delivery_verdict.drop_reason) {
      message.refusal = *delivery_verdict.drop_reason;
      message.lease_expiry = Instant::min();
      return true;
    }
    if (!delivery_verdict.expiry) return false;
    expiry = std::min(expiry, *delivery_verdict.expiry);
  }
  if (!message.records.empty()) message.lease_expiry = expiry;
  return true;
}

void SlowTunWriters::RunWriter(TenantId tenant, Writer& writer) {
  pthread_setname_np(pthread_self(), "slow-tun-writer");
  DeliveryGuard guard;
  SlowWriteDetector detector;
  std::unique_lock lock(mutex_);
  const auto has_work = [&] { return is_stopping_ || writer.awaits_inherited_messages || !writer.queues.empty(); };
  const auto may_write = [&] { return !is_suspended_ && !writer.awaits_inherited_messages; };
  while (writer.has_work.wait_for(lock, writer.stop_time - BootClock::now(), has_work) && !is_stopping_) {
    if (!may_write()) {
      writer.has_work.wait(lock, [&] { return is_stopping_ || may_write(); });
      continue;
    }
    const auto next =
        std::ranges::min_element(writer.queues, {}, [](const auto& item) { return item.second.virtual_time; });
    DeviceQueue& queue = next->second;
    writer.virtual_time = queue.virtual_time;
    Message& message = queue.messages.front();  // Other threads only append meanwhile.
    const Instant start_time = BootClock::now();
    const bool needs_verdict =
        message.passed_barrier < writer.last_barrier || message.lease_expiry < start_time + kMinRemainingLeaseTime;
    writer.current_message = &message;
    writer.write_barrier = std::max(message.passed_barrier, writer.last_barrier);
    lock.unlock();
    // Elapsed time would charge the device for a pause of the switch.
    const Duration start_cpu_time = GetThreadCpuTime();
    Duration write_time{};
    bool is_finished = true;
    if (message.device->is_detached) {
      message.result = SendResult::kNoDevice;
    } else {
      is_finished = !needs_verdict || TryRevalidateDelivery(writer, message);
      if (is_finished && message.lease_expiry != Instant::min()) {
        iovec buffer{message.bytes.data(), message.bytes.size()};
        detector.StartWrite();
        message.result = WriteTunMessage(*message.device, message.flow_hash, {&buffer, 1}, guard, message.lease_expiry);
        write_time = detector.FinishWrite(tenant, message.packet_count);
        // The process was paused past the lease just before the write, so the message needs a new verdict.
        is_finished = message.result != SendResult::kVoided || std::exchange(message.was_voided, true);
        if (!is_finished) message.result.reset();
      }
    }
    if (is_finished) message.device.reset();  // A finished message must not keep its device open.
    const Duration service_time = GetThreadCpuTime() - start_cpu_time;
    lock.lock();
    writer.current_message = nullptr;
    writer.write_barrier.reset();
    if (is_suspended_) has_progress_.notify_all();
    queue.virtual_time += service_time;
    if (!is_finished) {
      writer.has_work.wait_for(lock, kVerdictRetryInterval, [&] { return is_stopping_; });
      continue;
    }
    if (write_time != Duration::zero()) writer.stop_time = std::max(writer.stop_time, GetStopTime(write_time));
    --writer.message_count;
    writer.byte_count -= message.bytes.size();
    queue.byte_count -= message.bytes.size();
    FinishMessage(std::move(message));
    queue.messages.pop_front();
    if (queue.messages.empty()) writer.queues.erase(next);
  }
  const std::jthread previous_thread = std::exchange(stopped_thread_, std::move(writer.thread));
  writers_.erase(tenant);
  --writer_count_;
  has_progress_.notify_all();
  lock.unlock();
}

void SlowTunWriters::FinishMessage(Message message) {
  finished_messages_.push_back(std::move(message));
  has_finished_messages_ = true;
}

std::vector<SlowTunWriters::Message> SlowTunWriters::TakeFinishedMessages() {
  const std::lock_guard lock(mutex_);
  has_finished_messages_ = false;
  return std::exchange(finished_messages_, {});
}

void SlowTunWriters::StartBarrier(uint64_t barrier, absl::FunctionRef<bool(TenantId)> is_affected) {
  last_barrier_ = barrier;
  if (writer_count_ == 0) return;
  const std::lock_guard lock(mutex_);
  for (auto& [tenant, writer] : writers_) {
    if (is_affected(tenant)) writer.last_barrier = barrier;
  }
}

bool SlowTunWriters::HasPassedBarrier(uint64_t barrier) const {
  if (writer_count_ == 0) return true;
  const std::lock_guard lock(mutex_);
  return std::ranges::all_of(writers_, [&](const auto& item) {
    const Writer& writer = item.second;
    return !writer.write_barrier || *writer.write_barrier >= std::min(barrier, writer.last_barrier);
  });
}

void SlowTunWriters::SuspendWrites() {
  std::unique_lock lock(mutex_);
  is_suspended_ = true;
  has_progress_.wait_for(lock, kSuspendTimeout, [&] {
    return std::ranges::all_of(writers_, [](const auto& item) { return !item.second.write_barrier; });
  });
}

void SlowTunWriters::ResumeWrites() {
  const std::lock_guard lock(mutex_);
  is_suspended_ = false;
  for (auto& [tenant, writer] : writers_) writer.has_work.notify_one();
}

std::vector<SlowTunWriters::Backlog> SlowTunWriters::ListBacklogs() const {
  const std::lock_guard lock(mutex_);
  std::vector<Backlog> backlogs;
  for (const auto& [tenant, writer] : writers_) {
    if (writer.queues.empty()) continue;
    std::multimap<size_t, const DeviceQueue*> queues;
    for (const auto& [device, queue] : writer.queues) queues.emplace(queue.byte_count, &queue);
    Backlog& backlog = backlogs.emplace_back();
    for (const auto& [byte_count, queue] : queues) {
      for (const Message& message : queue->messages) {
        if (&message != writer.current_message) backlog.push_back(&message);
      }
    }
  }
  return backlogs;
}

bool SlowTunWriters::HasUnfinishedMessages(TenantId tenant) const {
  if (writer_count_ == 0) return false;
  const std::lock_guard lock(mutex_);
  const auto found = writers_.find(tenant);
  return found != writers_.end() && (!found->second.queues.empty() || found->second.current_message != nullptr);
}

std::vector<TenantId> SlowTunWriters::ListBackloggedTenants() const {
  const std::lock_guard lock(mutex_);
  std::vector<TenantId> tenants;
  for (const auto& [tenant, writer] : writers_) {
    if (!writer.queues.empty()) tenants.push_back(tenant);
  }
  return tenants;
}

void SlowTunWriters::AwaitInheritedMessages(TenantId tenant) {
  const std::lock_guard lock(mutex_);
  is_inheriting_ = true;
  if (Writer* const writer = GetOrStartWriter(tenant, {})) writer->awaits_inherited_messages = true;
}

void SlowTunWriters::FinishInheritance(absl::FunctionRef<std::shared_ptr<const AttachedDevice>(PortId)> find_device) {
  std::unique_lock lock(mutex_);
  is_inheriting_ = false;
  std::vector<PortId> ports;
  std::ranges::copy(std::views::keys(inherited_messages_), std::back_inserter(ports));
  lock.unlock();
  for (const PortId port : ports) {
    if (const auto device = find_device(port)) EnqueueInheritedMessages(device);
  }
  lock.lock();
  for (auto& [tenant, writer] : writers_) {
    writer.awaits_inherited_messages = false;
    writer.has_work.notify_one();
  }
}

void SlowTunWriters::AddInheritedMessage(PortId port, Message message) {
  const std::lock_guard lock(mutex_);
  inherited_messages_[port].push_back(std::move(message));
  inherited_expiry_ = BootClock::now() + datapath::kMaxDeliveryRecordAge;
}

void SlowTunWriters::EnqueueInheritedMessages(const std::shared_ptr<const AttachedDevice>& device) {
  const std::lock_guard lock(mutex_);
  if (is_inheriting_) return;  // FinishInheritance enqueues them all, in order.
  const auto messages = inherited_messages_.extract(device->port);
  if (!messages) return;
  Writer* const writer = GetOrStartWriter(messages.mapped().front().tenant, {});
  if (writer == nullptr) {
    for (Message& message : messages.mapped()) FinishMessage(std::move(message));
    return;
  }
  DeviceQueue& queue = writer->GetQueue(device.get());
  const ptrdiff_t newer_count = writer->awaits_inherited_messages ? std::ssize(queue.messages) : 0;
  for (Message& message : messages.mapped()) {
    message.device = device;
    writer->AddMessage(queue, std::move(message));
  }
  std::ranges::rotate(queue.messages, queue.messages.begin() + newer_count);
}

void SlowTunWriters::ExpireInheritedMessages(Instant now) {
  const std::lock_guard lock(mutex_);
  if (now < inherited_expiry_) return;
  for (auto& [port, messages] : std::exchange(inherited_messages_, {})) {
    for (Message& message : messages) {
      message.result = SendResult::kNoDevice;
      FinishMessage(std::move(message));
    }
  }
}

}  // namespace epochwall::vswitch
