#include "switch/io/socket_group.h"

#include <poll.h>

#include <algorithm>
#include <ranges>

#include "common/logging.h"
#include "switch/io/flow_class.h"

namespace epochwall::vswitch {
namespace {

constexpr Duration kMaintenanceInterval = 1s;
constexpr Duration kAllocationRetryDelay = 60s;
// Keeps the copying of the directory to about 1% of the control thread's time.
constexpr Duration kDirectoryDelayPerKey = 5us;

uint32_t GetMinQueuesPerOwner(bool is_tunnel, size_t thread_count) {
  return is_tunnel && thread_count > 1 ? kFlowClassCount : 1;
}

}  // namespace

// SO_REUSEPORT would share the address with another process of this user, so an ordinary socket checks that it is free.
SocketGroup::SocketGroup(Endpoint address, bool is_tunnel, size_t thread_count, bool reports_arrival_times)
    : address_(GetLocalEndpoint(OpenUdpSocket(address))),
      is_tunnel_(is_tunnel),
      reports_arrival_times_(reports_arrival_times),
      thread_count_(thread_count),
      queues_per_owner_(GetMinQueuesPerOwner(is_tunnel, thread_count)),
      unowned_indexes_{kDefaultQueueIndex},
      active_indexes_{kDefaultQueueIndex} {
  AddQueue(OpenUdpSocket(address_, SocketRole::kGroupMember));
  StartSteering();
}

SocketGroup::SocketGroup(const QueueList& queues, LocalMessage& message, bool is_tunnel, size_t thread_count,
                         bool reports_arrival_times)
    : is_tunnel_(is_tunnel),
      reports_arrival_times_(reports_arrival_times),
      thread_count_(thread_count),
      queues_per_owner_(GetMinQueuesPerOwner(is_tunnel, thread_count)),
      is_program_stale_(true),  // The other process may have been killed between a change and its export.
      has_inherited_program_(true) {
  for (const proto::ReceiveQueue& encoded : queues) {
    ReceiveQueue& queue = AddQueue(message.TakeDescriptor(encoded.socket_descriptor()));
    queue.account = TenantId{encoded.account()};
    queue.reported_overflow_count = encoded.reported_overflow_count();
    queues_per_owner_ = std::max(queues_per_owner_, encoded.queue_count());
  }
  address_ = GetLocalEndpoint(queues_.at(kDefaultQueueIndex).socket);
  ImportOwners(queues);
  if (queues_.size() == 1) StartSteering();
}

void SocketGroup::ImportOwners(const QueueList& queues) {
  std::vector<uint32_t> successors;
  std::vector<uint32_t> owned_indexes;
  for (int index = 0; index < queues.size();) {
    const proto::ReceiveQueue& encoded = queues[index];
    if (encoded.has_shared_address()) {
      owners_[encoded.shared_address()].flooder_queues[TenantId{encoded.account()}] = {
          static_cast<uint32_t>(index), {encoded.steering_keys().begin(), encoded.steering_keys().end()}};
      owned_indexes.push_back(index++);
      continue;
    }
    const bool is_usable = encoded.queue_count() == queues_per_owner_;
    if (encoded.has_owner()) {
      Owner& owner = owners_[encoded.owner()];
      owner.first_index = is_usable ? index : kDefaultQueueIndex;
      owner.steering_keys = {encoded.steering_keys().begin(), encoded.steering_keys().end()};
    }
    if (!is_usable) {
      unowned_indexes_.push_back(index);
      if (encoded.has_owner() || encoded.has_predecessor_index()) {
        successors.push_back(index++);
      } else {
        active_indexes_.insert(index++);
      }
      continue;
    }
    if (!encoded.has_owner()) free_first_indexes_.push_back(index);
    for (uint32_t count = 0; count < queues_per_owner_; ++count, ++index) {
      if (encoded.has_owner()) owned_indexes.push_back(index);
    }
  }
  waiting_indexes_ = {successors, owned_indexes};
  StartDrain();
}

void SocketGroup::ExportQueues(QueueList& queues, DescriptorList& descriptors) const {
  for (const ReceiveQueue& queue : queues_) {
    proto::ReceiveQueue& encoded = *queues.Add();
    encoded.set_socket_descriptor(descriptors.Add(queue.socket));
    encoded.set_account(ToNumber(TenantId(queue.account)));
    encoded.set_reported_overflow_count(queue.reported_overflow_count);
  }
  for (const uint32_t index : free_first_indexes_) queues[static_cast<int>(index)].set_queue_count(queues_per_owner_);
  for (const auto& [id, owner] : owners_) {
    if (owner.first_index == kDefaultQueueIndex) continue;
    proto::ReceiveQueue& encoded = queues[static_cast<int>(owner.first_index)];
    encoded.set_queue_count(queues_per_owner_);
    encoded.set_owner(id);
    encoded.mutable_steering_keys()->Assign(owner.steering_keys.begin(), owner.steering_keys.end());
    for (const auto& [tenant, queue] : owner.flooder_queues) {
      proto::ReceiveQueue& encoded_flooder = queues[static_cast<int>(queue.index)];
      encoded_flooder.set_shared_address(id);
      encoded_flooder.mutable_steering_keys()->Assign(queue.ports.begin(), queue.ports.end());
    }
  }
}

ReceiveQueue& SocketGroup::AddQueue(FileDescriptor socket) {
  if (is_tunnel_) EnableEcnReports(socket);
  return queues_.emplace_back(std::move(socket), queues_.size(), reports_arrival_times_);
}

// Without a program the kernel would hash datagrams into any further socket.
void SocketGroup::StartSteering() {
  if (!TryAttachProgram()) ThrowSystemError("attach a BPF program to " + address_.ToString());
  if (!is_tunnel_) return;
  AddQueue(OpenUdpSocket(address_, SocketRole::kGroupMember)).account = kPeerMessageAccount;
  unowned_indexes_.push_back(kPeerMessageQueueIndex);
  active_indexes_.insert(kPeerMessageQueueIndex);
}

void SocketGroup::AddReference(const Reference& reference) {
  Owner& owner = owners_[reference.owner];
  owner.expiry = Instant::max();
  is_program_stale_ |= owner.steering_keys.insert(reference.steering_key).second;
  ++owner.reference_counts[reference.tenant];
  const auto found = owner.flooder_queues.find(reference.tenant);
  if (found != owner.flooder_queues.end() && !queues_[owner.first_index].has_mixed_messages)
    is_program_stale_ |= found->second.ports.insert(reference.tenant_key).second;
  UpdateAccounts(owner);
  TenantKey& key =
      tenant_keys_.try_emplace(reference.tenant_key, TenantKey{reference.tenant, reference.owner}).first->second;
  is_directory_stale_ |= key.reference_count++ == 0;
}

void SocketGroup::RemoveReference(const Reference& reference) {
  Owner& owner = owners_.at(reference.owner);
  if (--owner.reference_counts.at(reference.tenant) == 0) owner.reference_counts.erase(reference.tenant);
  if (const auto found = owner.flooder_queues.find(reference.tenant); found != owner.flooder_queues.end())
    is_program_stale_ |= found->second.ports.erase(reference.tenant_key) != 0;
  UpdateAccounts(owner);
  if (--tenant_keys_.at(reference.tenant_key).reference_count > 0) return;
  tenant_keys_.erase(reference.tenant_key);
  is_directory_stale_ = true;
}

void SocketGroup::UpdateAccounts(const Owner& owner) {
  if (owner.first_index == kDefaultQueueIndex) return;
  const size_t tenant_count = owner.reference_counts.size();
  for (uint32_t index = owner.first_index; index < owner.first_index + queues_per_owner_; ++index) {
    queues_[index].tenant_count = tenant_count;
    queues_[index].is_address_shared = tenant_count > 1;
    if (tenant_count > 0)
      queues_[index].account = tenant_count == 1 ? owner.reference_counts.begin()->first : kSharedAccount;
  }
  for (const auto& [tenant, queue] : owner.flooder_queues) {
    queues_[queue.index].account = tenant;
    queues_[queue.index].tenant_count = 1;
    queues_[queue.index].is_address_shared = tenant_count > 1;
  }
}

void SocketGroup::HandleFloodReport(uint32_t queue_index, TenantId tenant) {
  for (auto& [id, owner] : owners_) {
    const auto is_reporter = [&](const auto& entry) { return entry.second.index == queue_index; };
    if (owner.first_index == kDefaultQueueIndex) continue;
    if (owner.first_index != queue_index && std::ranges::none_of(owner.flooder_queues, is_reporter)) continue;
    if (queues_[queue_index].has_mixed_messages) {
      queues_[owner.first_index].has_mixed_messages = true;
      for (auto& [flooder, queue] : owner.flooder_queues) queue.ports.clear();
      is_program_stale_ |= !owner.flooder_queues.empty();
    } else if (owner.reference_counts.contains(tenant) && !owner.flooder_queues.contains(tenant)) {
      AddFlooderQueue(id, owner, tenant);
    }
  }
}

// It has the same reader as the address's queue, which alone can tell when that has been drained.
void SocketGroup::AddFlooderQueue(uint64_t address, Owner& owner, TenantId tenant) {
  if (BootClock::now() < flooder_retry_time_ || moving_indexes_.contains(owner.first_index)) return;
  const auto has_same_reader = [&](uint32_t index) {
    return GetReaderIndex(index) == GetReaderIndex(owner.first_index) && !moving_indexes_.contains(index);
  };
  try {
    while (std::ranges::none_of(free_first_indexes_, has_same_reader)) AddFreeQueues();
    const auto free_index = std::ranges::find_if(free_first_indexes_, has_same_reader);
    FlooderQueue& queue = owner.flooder_queues[tenant] = {*free_index};
    for (const auto& [port, key] : tenant_keys_) {
      if (key.tenant == tenant && key.owner == address) queue.ports.insert(port);
    }
    if (!TryAttachProgram()) {
      owner.flooder_queues.erase(tenant);
      throw std::runtime_error("its ports do not fit the BPF program");
    }
    free_first_indexes_.erase(free_index);
    UpdateAccounts(owner);
    active_indexes_.insert(queue.index);
    new_splits_.push_back({&queues_[owner.first_index], &queues_[queue.index]});
    is_program_stale_ = are_assignments_stale_ = true;
  } catch (const std::runtime_error& error) {
    spdlog::warn("tenant {} floods a shared queue at {}: {}", ToNumber(tenant), address_.ToString(), error.what());
    flooder_retry_time_ = BootClock::now() + kAllocationRetryDelay;
  }
}

bool SocketGroup::UpdateSteering(Instant now) {
  if (is_directory_stale_ && now >= directory_time_) {
    const auto directory = std::make_shared<TenantDirectory>(is_tunnel_);
    directory->tenants.reserve(tenant_keys_.size());
    for (const auto& [key, value] : tenant_keys_) directory->tenants[key] = value.tenant;
    directory_ = directory;
    directory_time_ = now + kDirectoryDelayPerKey * tenant_keys_.size();
    is_directory_stale_ = false;
    are_assignments_stale_ = true;
  }
  if (now >= maintenance_time_) {
    maintenance_time_ = now + kMaintenanceInterval;
    is_program_stale_ |= ExpireOwners(now) || (now >= allocation_time_ && CountOwnersWithoutQueue() > 0);
  }
  if (!std::exchange(is_program_stale_, false)) return false;

  if (std::exchange(has_inherited_program_, false)) AdoptUnexportedQueues();
  std::vector<Owner*> new_owners = AllocateQueues(now);
  // The kernel limits a program by BPF_MAXINSNS and net.core.optmem_max.
  if (!TryAttachProgram()) {  // Addresses take precedence over flooders.
    for (auto& [id, owner] : owners_) {
      for (auto& [tenant, queue] : owner.flooder_queues) queue.ports.clear();
    }
  } else if (new_owners.empty()) {
    return true;
  }
  while (!TryAttachProgram()) {
    if (std::exchange(allocation_time_, now + kAllocationRetryDelay) <= now)
      spdlog::warn("some senders share a queue at {}: net.core.optmem_max limits its BPF program", address_.ToString());
    if (new_owners.empty()) break;
    for (const size_t kept_count = new_owners.size() * 3 / 4; new_owners.size() > kept_count; new_owners.pop_back())
      FreeQueues(*new_owners.back());
  }
  if (new_owners.empty()) return true;
  std::vector<uint32_t>& indexes = waiting_indexes_.emplace_back();
  for (const Owner* owner : new_owners) {
    UpdateAccounts(*owner);
    for (uint32_t offset = 0; offset < queues_per_owner_; ++offset) indexes.push_back(owner->first_index + offset);
  }
  if (waiting_indexes_.size() == 1) StartDrain();
  are_assignments_stale_ = true;  // For the QueueDirectory.
  return true;
}

// The inherited program may steer to queues that were exported as free. Their packets must not await the next owner.
void SocketGroup::AdoptUnexportedQueues() {
  if (free_first_indexes_.empty() || !TryAttachProgram()) return;
  const size_t adopted_count = std::erase_if(free_first_indexes_, [&](uint32_t first_index) {
    const auto indexes = std::views::iota(first_index, first_index + queues_per_owner_);
    if (std::ranges::all_of(indexes, [&](uint32_t index) { return GetReceiveQueueSize(GetSocket(index)) == 0; }))
      return false;
    for (const uint32_t index : indexes) {
      queues_[index].account = kSharedAccount;
      unowned_indexes_.insert(std::ranges::upper_bound(unowned_indexes_, index), index);
      active_indexes_.insert(index);
    }
    return true;
  });
  if (adopted_count == 0) return;
  are_assignments_stale_ = true;
  if (!waiting_indexes_.empty()) StartDrain();
}

bool SocketGroup::ExpireOwners(Instant now) {
  size_t freed_count = 0;
  for (auto& [id, owner] : owners_) {
    freed_count += std::erase_if(owner.flooder_queues, [&](const auto& entry) {
      const auto& [index, ports] = entry.second;
      if (!ports.empty() || GetReceiveQueueSize(GetSocket(index)) > 0) return false;
      FreeQueue(index);
      return true;
    });
    if (owner.reference_counts.empty()) owner.expiry = std::min(owner.expiry, now + kRetentionTime);
    if (owner.expiry <= now && owner.first_index != kDefaultQueueIndex) FreeQueues(owner);
  }
  return std::erase_if(owners_, [&](const auto& entry) { return entry.second.expiry <= now; }) + freed_count > 0;
}

std::vector<SocketGroup::Owner*> SocketGroup::AllocateQueues(Instant now) {
  std::vector<Owner*> new_owners;
  const size_t old_owner_count = owners_.size() - CountOwnersWithoutQueue();
  try {
    for (auto& [id, owner] : owners_) {
      if (owner.first_index != kDefaultQueueIndex || now < allocation_time_) continue;
      if (old_owner_count + new_owners.size() >= kMaxOwnerCount)
        throw std::runtime_error(fmt::format("the limit is {} tenants or addresses", kMaxOwnerCount));
      if (free_first_indexes_.empty()) AddFreeQueues();
      owner.first_index = free_first_indexes_.front();
      free_first_indexes_.pop_front();
      new_owners.push_back(&owner);
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("some senders share a queue at {}: {}", address_.ToString(), error.what());
    allocation_time_ = now + kAllocationRetryDelay;
  }
  return new_owners;
}

void SocketGroup::AddFreeQueues() {
  do {
    CheckDescriptorReserve();
    AddQueue(OpenUdpSocket(address_, SocketRole::kGroupMember));
  } while (++added_queue_count_ % queues_per_owner_ != 0);
  free_first_indexes_.push_back(queues_.size() - queues_per_owner_);
}

void SocketGroup::FreeQueues(Owner& owner) {
  for (const auto& [tenant, queue] : std::exchange(owner.flooder_queues, {})) FreeQueue(queue.index);
  FreeQueue(std::exchange(owner.first_index, kDefaultQueueIndex));
}

void SocketGroup::FreeQueue(uint32_t first_index) {
  free_first_indexes_.push_back(first_index);
  for (uint32_t index = first_index; index < first_index + queues_per_owner_; ++index) {
    queues_[index].has_mixed_messages = false;
    are_assignments_stale_ |= active_indexes_.erase(index) != 0;
  }
}

bool SocketGroup::TryAttachProgram() const {
  SteeringRules rules;
  std::map<uint64_t, SteeringRules> port_rules;
  for (const auto& [id, owner] : owners_) {
    if (owner.first_index == kDefaultQueueIndex) continue;
    for (const uint64_t key : owner.steering_keys) rules.emplace(key, owner.first_index);
    for (const auto& [tenant, queue] : owner.flooder_queues) {
      for (const uint64_t port : queue.ports) port_rules[id].emplace(port, queue.index);
    }
  }
  SteeringProgram program =
      is_tunnel_ ? BuildTunnelProgram(rules, queues_per_owner_ > 1) : BuildVmLinkProgram(rules, port_rules);
  const sock_fprog header{static_cast<uint16_t>(std::min<size_t>(program.size(), BPF_MAXINSNS + 1)), program.data()};
  return setsockopt(GetSocket(kDefaultQueueIndex).get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &header,
                    sizeof header) == 0;
}

void SocketGroup::StartDrain() {
  for (const uint32_t index : unowned_indexes_) {
    if (active_indexes_.contains(index) && queues_[index].account != kPeerMessageAccount) queues_[index].StartDrain();
  }
}

bool SocketGroup::CanActivateQueues() const {
  return !waiting_indexes_.empty() &&
         std::ranges::none_of(unowned_indexes_, [&](uint32_t index) { return queues_[index].IsDraining(); });
}

LinkReader::QueueDirectory SocketGroup::BuildQueueDirectory() const {
  LinkReader::QueueDirectory directory;
  for (const uint32_t index : unowned_indexes_) directory.unowned_queues.push_back(&queues_[index]);
  for (const auto& [id, owner] : owners_) {
    if (owner.first_index == kDefaultQueueIndex) continue;
    std::vector<const ReceiveQueue*>& queues = directory.owner_queues[id];
    if (!active_indexes_.contains(owner.first_index)) queues = directory.unowned_queues;
    for (uint32_t offset = 0; offset < queues_per_owner_; ++offset)
      queues.push_back(&queues_[owner.first_index + offset]);
    for (const auto& [tenant, queue] : owner.flooder_queues) queues.push_back(&queues_[queue.index]);
  }
  return directory;
}

std::vector<LinkReader::Assignment> SocketGroup::TakeAssignments() {
  while (CanActivateQueues()) {
    active_indexes_.insert(waiting_indexes_.front().begin(), waiting_indexes_.front().end());
    waiting_indexes_.pop_front();
    if (!waiting_indexes_.empty()) StartDrain();
  }
  are_assignments_stale_ = false;
  std::vector<LinkReader::Assignment> assignments(
      thread_count_,
      {.directory = directory_, .all_queues = std::make_shared<LinkReader::QueueDirectory>(BuildQueueDirectory())});
  for (const uint32_t index : active_indexes_) {
    if (!moving_indexes_.contains(index)) assignments[GetReaderIndex(index)].queues.push_back(&queues_[index]);
  }
  for (const LinkReader::QueueSplit& split : std::exchange(new_splits_, {})) {
    if (active_indexes_.contains(split.target->index))
      assignments[GetReaderIndex(split.target->index)].new_splits.push_back(split);
  }
  return assignments;
}

void SocketGroup::TakeLoads(std::vector<QueueLoad>& loads) {
  // A flooder's queue must have the reader of its address's.
  std::set<uint32_t> split_indexes;
  for (const auto& [id, owner] : owners_) {
    for (const auto& [tenant, queue] : owner.flooder_queues) split_indexes.insert({owner.first_index, queue.index});
  }
  taken_busy_times_.resize(queues_.size());
  for (const uint32_t index : active_indexes_) {
    const Duration total_time = queues_[index].busy_time;
    const Duration busy_time = total_time - std::exchange(taken_busy_times_[index], total_time);
    if (busy_time == Duration::zero() || GetReaderIndex(index) == 0) continue;
    loads.push_back({is_tunnel_ ? PacketSource::Link::kTunnel : PacketSource::Link::kVmLink, index,
                     GetReaderIndex(index), busy_time,
                     !split_indexes.contains(index) && !moving_indexes_.contains(index)});
  }
}

void SocketGroup::FinishMove(uint32_t queue_index, size_t reader_index) {
  moving_indexes_.erase(queue_index);
  moved_readers_[queue_index] = reader_index;
  are_assignments_stale_ = true;
}

// Only a move changes it, so two threads never read one queue.
size_t SocketGroup::GetReaderIndex(uint32_t queue_index) const {
  if (thread_count_ == 1 || std::ranges::binary_search(unowned_indexes_, queue_index)) return 0;
  if (const auto found = moved_readers_.find(queue_index); found != moved_readers_.end()) return found->second;
  // The two links start at opposite ends of the workers.
  const size_t position = (queue_index - (is_tunnel_ ? 2 : 1)) % (thread_count_ - 1);
  return is_tunnel_ ? thread_count_ - 1 - position : 1 + position;
}

// Packets move from the sockets to the readers, so they are looked for in that order.
Instant SocketGroup::GetMinArrivalTime() const {
  std::vector<pollfd> requests(queues_.size());
  for (const ReceiveQueue& queue : queues_) requests[queue.index] = {queue.socket.get(), POLLIN};
  poll(requests.data(), requests.size(), 0);
  Instant time = Instant::max();
  for (const ReceiveQueue& queue : queues_) {
    if (queue.account == kPeerMessageAccount) continue;
    if (requests[queue.index].revents != 0) time = std::min<Instant>(time, queue.empty_time);
    time = std::min<Instant>(time, queue.unprocessed_time);
  }
  return time;
}

uint64_t SocketGroup::GetOverflowCount() const {
  uint64_t count = 0;
  for (const ReceiveQueue& queue : queues_) count += queue.overflow_count;
  return count;
}

size_t SocketGroup::CountOwnersWithoutQueue() const {
  return std::ranges::count_if(owners_,
                               [](const auto& entry) { return entry.second.first_index == kDefaultQueueIndex; });
}

}  // namespace epochwall::vswitch
