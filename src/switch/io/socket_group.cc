#include "switch/io/socket_group.h"

#include <algorithm>
#include <cmath>

#include "common/apportion.h"
#include "common/logging.h"
#include "switch/packet/tunnel.h"

namespace epochwall::vswitch {
namespace {

using datapath::Datagram;
using datapath::kUnknownTenant;

// Less than the smallest receive buffer holds, so no overflow comes without such a backlog.
constexpr uint64_t kMinBacklog = 128;
constexpr uint64_t kBacklogPerOverflowCheck = 4096;
constexpr uint64_t kMaxMixedBacklog = 4096;
// A tenant floods the shared queue if it sends this many times as much as another there.
constexpr uint64_t kFloodRatio = 16;
// The kernel charges a message more than this besides its bytes: its sk_buff and skb_shared_info.
constexpr int64_t kMinMessageOverhead = 256;
constexpr Duration kMaxBatchTime = 500us;
constexpr Duration kRetryDelay = 10s;
constexpr uint64_t kKeyMask = (uint64_t{1} << 8 * kPortKeySize) - 1;

uint64_t GetBacklogUnits(const Datagram& datagram) { return 1 + datagram.bytes.size() / 1024; }

bool IsEmpty(const FileDescriptor& socket) { return recv(socket.get(), nullptr, 0, MSG_PEEK | MSG_DONTWAIT) < 0; }

bool TryAttachProgram(const FileDescriptor& socket, std::vector<sock_filter> program) {
  const sock_fprog header{static_cast<uint16_t>(std::min<size_t>(program.size(), BPF_MAXINSNS + 1)), program.data()};
  return setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &header, sizeof header) == 0;
}

}  // namespace

// SO_REUSEPORT would share the address with another process of this user, so an ordinary socket checks that it is free.
SocketGroup::SocketGroup(Endpoint address, LinkLayout layout, UdpReceiver::Buffers buffers, OverflowHandler on_overflow)
    : address_(GetLocalEndpoint(OpenUdpSocket(address))),
      layout_(layout),
      buffers_(std::move(buffers)),
      on_overflow_(std::move(on_overflow)) {
  AddQueue();
}

// The attached program stays until the keys have been added again.
SocketGroup::SocketGroup(const QueueList& queues, LocalMessage& message, LinkLayout layout,
                         UdpReceiver::Buffers buffers, OverflowHandler on_overflow)
    : layout_(layout), buffers_(std::move(buffers)), on_overflow_(std::move(on_overflow)) {
  for (const proto::ReceiveQueue& encoded : queues) AddQueue(message.TakeDescriptor(encoded.socket_descriptor()));
  address_ = GetLocalEndpoint(queues_.at(kSharedQueueIndex)->socket);
  for (uint32_t index = 0; index < queues_.size(); ++index) {
    const proto::ReceiveQueue& encoded = queues[static_cast<int>(index)];
    Queue& queue = *queues_[index];
    queue.account = TenantId{encoded.account()};
    queue.backlog_time = BootClock::now();
    queue.reported_overflow_count = encoded.reported_overflow_count();
    if (encoded.has_predecessor_index()) queue.predecessor = queues_.at(encoded.predecessor_index()).get();
    if (encoded.is_isolated()) {
      isolated_[queue.account] = index;
    } else if (index > (layout.has_peer_messages ? kPeerMessageQueueIndex : kSharedQueueIndex)) {
      free_indexes_.push_back(index);
    }
  }
  // The other process may have been killed between isolating its first tenant and exporting that.
  is_program_stale_ = isolated_.empty() && queues_.size() > 1;
  isolates_peer_messages_ = layout.has_peer_messages && queues_.size() > kPeerMessageQueueIndex;
}

void SocketGroup::ExportQueues(QueueList& queues, DescriptorList& descriptors) const {
  const std::lock_guard lock(mutex_);
  for (const auto& queue : queues_) {
    proto::ReceiveQueue& encoded = *queues.Add();
    encoded.set_socket_descriptor(descriptors.Add(queue->socket));
    encoded.set_account(ToNumber(queue->account));
    encoded.set_reported_overflow_count(queue->reported_overflow_count);
    if (queue->predecessor != nullptr) encoded.set_predecessor_index(queue->predecessor->index);
  }
  for (const auto& [tenant, index] : isolated_) queues[static_cast<int>(index)].set_is_isolated(true);
}

SocketGroup::Queue& SocketGroup::AddQueue(FileDescriptor socket) {
  if (layout_.has_peer_messages) EnableEcnReports(socket);
  return *queues_.emplace_back(std::make_unique<Queue>(std::move(socket), queues_.size(), buffers_));
}

void SocketGroup::AddKey(uint64_t key, TenantId tenant) {
  const std::lock_guard lock(mutex_);
  if (keys_.try_emplace(key & kKeyMask, Key{tenant}).first->second.reference_count++ == 0 && !isolated_.empty())
    is_program_stale_ = true;
}

void SocketGroup::RemoveKey(uint64_t key) {
  const std::lock_guard lock(mutex_);
  if (--keys_.at(key & kKeyMask).reference_count > 0) return;
  keys_.erase(key & kKeyMask);
  if (!isolated_.empty()) is_program_stale_ = true;
}

size_t SocketGroup::GetIsolatedTenantCount() const {
  const std::lock_guard lock(mutex_);
  return isolated_.size();
}

void SocketGroup::UpdateSteering() {
  if (!is_program_stale_) return;
  const std::lock_guard lock(mutex_);
  AttachStaleProgram();
}

void SocketGroup::AttachStaleProgram() try {
  if (is_program_stale_.exchange(false)) AttachProgram();
} catch (const std::system_error& error) {
  spdlog::warn("tenants keep their previous queues: {}", error.what());
}

void SocketGroup::AttachProgram() {
  has_export_changed_ = true;
  const auto find_index = [&](TenantId tenant) {
    const auto found = isolated_.find(tenant);
    return found != isolated_.end() ? found->second : kSharedQueueIndex;
  };
  std::vector<SteeringRule> rules;
  rules.reserve(keys_.size());
  for (const auto& [key, value] : keys_) rules.push_back({key, find_index(value.tenant)});
  std::ranges::sort(rules, {}, &SteeringRule::key);
  const LinkLayout layout{layout_.key_offset, isolates_peer_messages_, layout_.key_size};
  // The kernel limits a program by BPF_MAXINSNS and net.core.optmem_max.
  const FileDescriptor& socket = GetSharedQueue().socket;
  const bool lists_all_keys =
      TryAttachProgram(socket, BuildSteeringProgram(layout, rules, find_index(kUnknownTenant))) ||
      TryAttachProgram(socket, BuildSteeringProgram(layout, rules, std::nullopt)) ||
      TryAttachProgram(socket, BuildBitmapSteeringProgram(layout, rules, find_index(kUnknownTenant)));
  if (!lists_all_keys) {
    std::erase_if(rules, [&](const SteeringRule& rule) { return !keys_.at(rule.key).has_backlog; });
    if (!TryAttachProgram(socket, BuildSteeringProgram(layout, rules, kSharedQueueIndex)) &&
        !TryAttachProgram(socket, BuildBitmapSteeringProgram(layout, rules, kSharedQueueIndex)))
      ThrowSystemError(fmt::format("attach a BPF program for {} keys to {}", rules.size(), address_.ToString()));
  }
  lists_all_keys_ = lists_all_keys;
  has_program_ = true;
}

bool SocketGroup::Receive(Instant now, size_t queue_index, std::vector<Datagram>& datagrams) {
  std::unique_lock lock(mutex_);
  Queue* successor = nullptr;
  Queue* queue = queues_[queue_index].get();
  const size_t message_limit = queue->message_limit;
  while (queue->predecessor != nullptr) successor = std::exchange(queue, queue->predecessor);
  const size_t old_size = datagrams.size();
  queue->receiver.SetBuffers(buffers_);
  const bool has_more = queue->receiver.Receive(
      queue->socket,
      [&](Endpoint source, packet::ByteSpan bytes) { datagrams.push_back({source, bytes, queue->receiver.ecn()}); },
      message_limit);
  message_count_ += queue->receiver.message_count();
  const std::span received = std::span(datagrams).subspan(old_size);
  last_read_ = {queue->index, successor != nullptr && AdvancePredecessor(*successor, received, has_more)};
  if (last_read_.has_emptied_predecessor) successor->predecessor = nullptr;
  // Other switches never mix tenants.
  if (!layout_.has_peer_messages && received.size() > queue->receiver.message_count()) FindMixedTenants(now, received);
  TrackBacklog(now, *queue, received, has_more);
  if (has_more && queue == &GetSharedQueue()) {
    ShedSharedBacklog(datagrams, old_size);
    ShedUnisolatedFloods(datagrams, old_size);
  }
  CallOverflowHandler(std::move(lock));
  return has_more || successor != nullptr;
}

// Returns true once all that the predecessor held at its first read has been read. A flood may never let it run empty.
bool SocketGroup::AdvancePredecessor(Queue& successor, std::span<const Datagram> datagrams, bool has_more) {
  if (!has_more) return true;
  std::optional<int64_t>& byte_count = successor.predecessor_byte_count;
  if (!byte_count) {
    byte_count = GetReceiveQueueSize(successor.predecessor->socket);
    return false;
  }
  *byte_count -= kMinMessageOverhead * static_cast<int64_t>(successor.predecessor->receiver.message_count());
  for (const Datagram& datagram : datagrams) *byte_count -= std::ssize(datagram.bytes);
  return *byte_count <= 0;
}

void SocketGroup::CallOverflowHandler(std::unique_lock<AdaptiveMutex> lock) {
  const auto overflows = std::exchange(overflows_, {});
  lock.unlock();
  for (const auto& [tenant, packet_count] : overflows) on_overflow_(tenant, packet_count);
}

// What a flood has put in the shared queue before its isolation delays the others. Once its own queue overflows, its
// tenant loses datagrams anyway, so it loses these too. Reading them costs far less than forwarding them.
void SocketGroup::ShedSharedBacklog(std::vector<Datagram>& datagrams, size_t first_index) {
  for (const auto& queue : queues_) {
    if (queue->predecessor != &GetSharedQueue() ||
        GetReceiveDropCount(queue->socket) == queue->reported_overflow_count) {
      continue;
    }
    ShedTenant(queue->account, datagrams, first_index);
  }
}

// For a flooder that shares GSO messages, or whose keys do not fit the program. A queue that only shrinks, as after a
// pause, needs no drops, so they start once it has grown by three quarters of the room that it had.
void SocketGroup::ShedUnisolatedFloods(std::vector<Datagram>& datagrams, size_t first_index) {
  const auto has_left = [&](TenantId tenant) { return lists_all_keys_ && isolated_.contains(tenant); };
  uint64_t min_backlog = UINT64_MAX;
  uint64_t max_backlog = 0;
  for (const auto& [tenant, backlog] : shared_backlogs_) {
    if (has_left(tenant)) continue;
    min_backlog = std::min(min_backlog, backlog);
    max_backlog = std::max(max_backlog, backlog);
  }
  // A light tenant's first datagram may still be far back in the queue.
  const auto has_backlog = [&](const auto& entry) { return shared_backlogs_.contains(entry.first); };
  if (max_backlog < kIsolationBacklog ||
      (max_backlog / kFloodRatio < min_backlog && std::ranges::all_of(mixed_times_, has_backlog))) {
    return;
  }
  const double usage = GetReceiveBufferUsage(GetSharedQueue().socket);
  min_shared_usage_ = std::min(min_shared_usage_, usage);
  if (usage < (3 + min_shared_usage_) / 4) return;
  for (const auto& [tenant, backlog] : shared_backlogs_) {
    if (backlog > max_backlog / 2 && !has_left(tenant)) ShedTenant(tenant, datagrams, first_index);
  }
}

void SocketGroup::ShedTenant(TenantId tenant, std::vector<Datagram>& datagrams, size_t first_index) {
  const auto is_shed = [&](const Datagram& datagram) { return FindTenant(datagram.bytes) == tenant; };
  const auto end = std::remove_if(datagrams.begin() + static_cast<ptrdiff_t>(first_index), datagrams.end(), is_shed);
  if (end != datagrams.end()) overflows_.emplace_back(tenant, datagrams.end() - end);
  datagrams.erase(end, datagrams.end());
}

void SocketGroup::RecordBatchTime(size_t queue_index, Duration time) {
  Queue& queue = *queues_[queue_index];
  const size_t limit = time > kMaxBatchTime ? queue.receiver.message_count() * kMaxBatchTime.count() / time.count()
                                            : queue.message_limit + 1;
  queue.message_limit = std::clamp<size_t>(limit, 1, UdpReceiver::kMaxMessageCount);
}

void SocketGroup::TrackBacklog(Instant now, Queue& queue, std::span<const Datagram> datagrams, bool has_more) {
  for (const Datagram& datagram : datagrams) queue.backlog += GetBacklogUnits(datagram);
  queue.datagram_count += datagrams.size();
  queue.message_count += queue.receiver.message_count();
  const bool is_shared = &queue == &GetSharedQueue();
  if (is_shared && queue.backlog >= kIsolationBacklog) IsolatePeerMessages(now);
  if (is_shared && (has_more || queue.backlog >= kMinBacklog)) AttributeSharedBacklog(now, datagrams);
  if (queue.backlog >= (has_more ? kBacklogPerOverflowCheck : kMinBacklog)) {
    queue.backlog_time = now;
    queue.backlog = kMinBacklog;  // So that the end of the backlog is checked too.
    ReportOverflow(queue);
  }
  if (has_more) return;
  queue.backlog = 0;
  if (!is_shared) return;
  shared_backlogs_.clear();
  mixed_backlog_ = 0;
  min_shared_usage_ = 1;
}

// `datagram` is long enough for a key.
uint64_t SocketGroup::ReadKey(packet::ByteSpan datagram) const {
  if (layout_.key_size == kVniKeySize)
    return packet::Load<uint32_t>(&datagram[layout_.key_offset - 1]) & packet::kVniMask;
  return packet::Load<uint64_t>(&datagram[layout_.key_offset + layout_.key_size - sizeof(uint64_t)]) & kKeyMask;
}

TenantId SocketGroup::FindTenant(packet::ByteSpan datagram) const {
  if (datagram.size() < layout_.key_offset + layout_.key_size) return kUnknownTenant;
  if (layout_.has_peer_messages && (datagram[packet::kGeneveFlagsOffset] & packet::kGeneveControl) != 0)
    return kPeerMessageAccount;
  const auto found = keys_.find(ReadKey(datagram));
  return found != keys_.end() ? found->second.tenant : kUnknownTenant;
}

// The segments of one message are adjacent in memory. A frame of a port that has just left does not count.
void SocketGroup::FindMixedTenants(Instant now, std::span<const Datagram> datagrams) {
  TenantId previous = kUnknownTenant;
  const uint8_t* previous_end = nullptr;
  for (const Datagram& datagram : datagrams) {
    if (datagram.bytes.data() != std::exchange(previous_end, std::to_address(datagram.bytes.end())))
      previous = kUnknownTenant;
    const TenantId tenant = FindTenant(datagram.bytes);
    if (tenant == previous || tenant == kUnknownTenant) continue;
    if (previous != kUnknownTenant) {
      for (const TenantId mixed : {previous, tenant}) {
        mixed_times_[mixed] = now;
        ReleaseTenant(mixed);
      }
    }
    previous = tenant;
  }
}

void SocketGroup::AttributeSharedBacklog(Instant now, std::span<const Datagram> datagrams) {
  std::vector<TenantId> unlisted_tenants;
  for (const Datagram& datagram : datagrams) {
    const TenantId tenant = FindTenant(datagram.bytes);
    if (tenant == kPeerMessageAccount) continue;
    uint64_t& backlog = shared_backlogs_[tenant];
    backlog += GetBacklogUnits(datagram);
    if (mixed_times_.contains(tenant)) {
      mixed_backlog_ += GetBacklogUnits(datagram);
    } else if (backlog >= kIsolationBacklog || mixed_backlog_ >= kMaxMixedBacklog) {
      IsolateTenant(now, tenant);
      if (tenant != kUnknownTenant && now >= retry_time_ &&
          !std::exchange(keys_.at(ReadKey(datagram.bytes)).has_backlog, true))
        unlisted_tenants.push_back(tenant);
    }
  }
  if (!lists_all_keys_ && !unlisted_tenants.empty()) IsolateKeys(now, unlisted_tenants);
}

// Further keys of `tenants` have a backlog.
void SocketGroup::IsolateKeys(Instant now, std::span<const TenantId> tenants) try {
  AttachProgram();
  for (const TenantId tenant : tenants) {
    const auto found = isolated_.find(tenant);
    if (found == isolated_.end()) continue;
    queues_[found->second]->predecessor = &GetSharedQueue();
    queues_[found->second]->predecessor_byte_count.reset();
  }
} catch (const std::system_error& error) {
  spdlog::warn("tenant {} stays in the shared queue: {}", ToNumber(tenants.front()), error.what());
  // A program that has no room must not prevent the isolation of other tenants.
  for (auto& [number, key] : keys_) key.has_backlog &= std::ranges::count(tenants, key.tenant) == 0;
  retry_time_ = now + kRetryDelay;
}

void SocketGroup::IsolatePeerMessages(Instant now) try {
  if (!layout_.has_peer_messages || now < retry_time_ || std::exchange(isolates_peer_messages_, true)) return;
  AttachProgram();
  if (queues_.size() == kPeerMessageQueueIndex) AddQueue().account = kPeerMessageAccount;
  queues_[kPeerMessageQueueIndex]->backlog_time = now;
} catch (const std::system_error& error) {
  spdlog::warn("peer messages stay in the shared queue: {}", error.what());
  isolates_peer_messages_ = false;
  retry_time_ = now + kRetryDelay;
}

// Before the switch knows its ports, every tenant is unknown.
void SocketGroup::IsolateTenant(Instant now, TenantId tenant) try {
  IsolatePeerMessages(now);  // Their queue has a fixed index.
  if (keys_.empty() || now < retry_time_ || isolated_.contains(tenant)) return;
  // Without a program the kernel would hash datagrams into the new socket.
  if (!has_program_) AttachProgram();
  if (free_indexes_.empty() || GetSharedQueue().predecessor != nullptr) {
    AddQueue();
    free_indexes_.push_back(queues_.size() - 1);
  }
  Queue& queue = *queues_[isolated_[tenant] = free_indexes_.back()];
  AttachProgram();
  free_indexes_.pop_back();
  queue.account = tenant;
  queue.predecessor = &GetSharedQueue();
  queue.predecessor_byte_count.reset();
  queue.backlog_time = now;
} catch (const std::system_error& error) {
  spdlog::warn("tenant {} stays in the shared queue: {}", ToNumber(tenant), error.what());
  isolated_.erase(tenant);
  retry_time_ = now + kRetryDelay;
}

void SocketGroup::Maintain(Instant now) {
  std::unique_lock lock(mutex_);
  // After a pause, only the unread datagrams can show whose were dropped.
  for (const auto& queue : queues_) {
    if (IsEmpty(queue->socket)) ReportOverflow(*queue);
  }
  absl::erase_if(mixed_times_, [&](const auto& entry) { return now - entry.second >= kIsolationTimeout; });
  const auto is_idle = [&](const auto& queue) { return now - queue->backlog_time >= kIsolationTimeout; };
  const auto idle = std::ranges::find_if(isolated_, [&](const auto& entry) { return is_idle(queues_[entry.second]); });
  if (idle != isolated_.end()) ReleaseTenant(idle->first);
  if (isolates_peer_messages_ && std::ranges::all_of(queues_, is_idle)) {
    isolates_peer_messages_ = false;
    is_program_stale_ = true;
    AttachStaleProgram();
  }
  CallOverflowHandler(std::move(lock));
}

// Does nothing until the queue of the previously released tenant has been emptied.
void SocketGroup::ReleaseTenant(TenantId tenant) {
  const auto found = isolated_.find(tenant);
  if (found == isolated_.end() || GetSharedQueue().predecessor != nullptr) return;
  Queue& queue = *queues_[found->second];
  free_indexes_.push_back(found->second);
  isolated_.erase(found);
  for (auto& [number, key] : keys_) key.has_backlog &= key.tenant != tenant;
  is_program_stale_ = true;
  AttachStaleProgram();
  queue.predecessor = nullptr;
  GetSharedQueue().predecessor = &queue;
  GetSharedQueue().predecessor_byte_count.reset();
}

void SocketGroup::ReportOverflow(Queue& queue) {
  if (queue.message_count > 0) {
    queue.mean_batch_size = static_cast<double>(std::exchange(queue.datagram_count, 0)) /
                            static_cast<double>(std::exchange(queue.message_count, 0));
  }
  const uint32_t total_count = GetReceiveDropCount(queue.socket);
  const uint32_t message_count = total_count - std::exchange(queue.reported_overflow_count, total_count);
  if (message_count == 0) return;
  overflow_count_ += message_count;
  has_export_changed_ = true;
  const uint64_t packet_count = std::llround(message_count * queue.mean_batch_size);
  const auto add_overflow = [&](TenantId tenant, uint64_t count) { overflows_.emplace_back(tenant, count); };
  if (&queue != &GetSharedQueue()) return add_overflow(queue.account, packet_count);
  min_shared_usage_ = 0;  // A flooder loses datagrams anyway, so it may lose more to make room.
  if (!Apportion(packet_count, shared_backlogs_, add_overflow)) add_overflow(kUnknownTenant, packet_count);
}

}  // namespace epochwall::vswitch
