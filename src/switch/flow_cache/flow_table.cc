#include "switch/flow_cache/flow_table.h"

#include <numeric>

#include "common/crypto.h"
#include "switch/flow_cache/datagram.h"
#include "switch/io/flow_class.h"
#include "switch/io/udp_socket.h"

namespace epochwall::flow_cache {
namespace {

constexpr Duration kIdleTimeout = 10s;

// For the fields that a program reads or writes meanwhile.
template <typename Value>
Value LoadShared(Value& field) {
  return std::atomic_ref(field).load();
}

template <typename Value>
void StoreShared(Value& field, std::type_identity_t<Value> value) {
  std::atomic_ref(field).store(value, std::memory_order_release);
}

}  // namespace

FlowTable::FlowTable(const datapath::Datapath& datapath, const KernelPrograms& programs,
                     vswitch::SourceSockets& source_sockets, uint8_t flow_hash_mask)
    : datapath_(datapath),
      programs_(programs),
      source_sockets_(source_sockets),
      flow_hash_mask_(flow_hash_mask),
      free_indexes_(kMaxEntryCount) {
  std::iota(free_indexes_.rbegin(), free_indexes_.rend(), 0);
}

// The same for both directions.
FlowTable::Partition& FlowTable::GetPartition(const FlowKey& key) {
  return partitions_[absl::HashOf(key.source_address ^ key.destination_address, key.src_port ^ key.dst_port) %
                     kPartitionCount];
}

void FlowTable::SetDevice(PortId port, uint32_t id) {
  const std::lock_guard lock(mutex_);
  if (id != 0) {
    device_ids_[port] = id;
  } else {
    device_ids_.erase(port);
  }
}

uint32_t FlowTable::GetDeviceId(PortId port) const {
  const std::lock_guard lock(mutex_);
  const auto found = device_ids_.find(port);
  return found != device_ids_.end() ? found->second : 0;
}

void FlowTable::SetTagKey(const SipState& key) {
  {
    const std::lock_guard lock(mutex_);
    tag_key_ = key;
    ++key_generation_;
  }
  RemoveAllFlows();
}

// A tenant gets no entry while it has as many as are free, so each leaves the others half of what it finds.
std::optional<uint32_t> FlowTable::AllocateEntry(TenantId tenant) {
  const std::lock_guard lock(mutex_);
  const auto found = entry_counts_.find(tenant);
  if ((found != entry_counts_.end() ? found->second : 0) >= free_indexes_.size()) return std::nullopt;
  ++entry_counts_[tenant];
  const uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  return index;
}

void FlowTable::AddFlow(const FlowSample& sample, uint64_t key_generation) {
  Partition& partition = GetPartition(sample.key);
  const std::lock_guard lock(partition.mutex);
  const uint32_t device_id = GetDeviceId(GetPort(sample.key));
  if (device_id == 0 || key_generation != key_generation_ || partition.flows.contains(sample.key)) return;
  const std::optional<FlowVerdict> verdict = ReadVerdict(datapath_, sample, /*was_used=*/false);
  const std::optional<uint32_t> index = verdict ? AllocateEntry(verdict->action.header.tenant) : std::nullopt;
  if (!verdict || !index) return;
  // The entry has no lease yet. RecordToken reads the verdict again, when a barrier can see the tenant's entry.
  const auto position =
      partition.flows.emplace(sample.key, Flow{sample, verdict->action, *index, device_id, {}, 0, 0, BootClock::now()})
          .first;
  if (!TryWriteEntry(position->second)) RemoveFlow(partition.flows, position);
}

bool FlowTable::TryWriteEntry(Flow& flow) {
  const FlowKey& key = flow.sample.key;
  const FlowAction& action = flow.action;
  // Random, so that no token or run of the flow's previous entry matches.
  const uint64_t random = GenerateRandomNumber();
  KernelEntry& entry = programs_.GetEntry(flow.index) = {.tag_state = flow.sample.tag_state,
                                                         .device_id = flow.device_id,
                                                         .miss_token = static_cast<uint16_t>(random % kMaxToken + 1),
                                                         .run = static_cast<uint16_t>(random >> 48)};
  flow.miss_token = entry.miss_token;
  std::memcpy(entry.mac_addresses, action.ethernet.bytes().data(), sizeof entry.mac_addresses);
  if (key.is_inbound == 0) {
    entry.header = EncodeHeader(action.header);
    entry.header.flow_hash &= flow_hash_mask_;
    flow.source_socket =
        source_sockets_.ShareSocket(action.header.tenant, entry.header.flow_hash >> vswitch::kFlowClassShift);
    if (!flow.source_socket->is_open()) return false;
    entry.peer_address = htonl(action.peer.address);
    entry.source_l4_port = htons(vswitch::GetLocalEndpoint(*flow.source_socket).port);
    entry.peer_l4_port = htons(action.peer.port);
    entry.max_packet_size = std::min<uint32_t>(action.mtu, programs_.underlay_mtu() - kTunnelOverhead);
    const std::lock_guard lock(mutex_);
    entry.tag_state =
        AbsorbConstantWords(tag_key_, entry.header, key, action.header.sender.address, action.peer.address);
  }
  return programs_.TryAddKey(key, flow.index);
}

bool FlowTable::CollectCounts(Flow& flow) {
  KernelEntry& entry = programs_.GetEntry(flow.index);
  const uint64_t packet_count = LoadShared(entry.packet_count);
  const uint64_t added_count = packet_count - std::exchange(flow.packet_count, packet_count);
  if (added_count != 0) packet_counts_[flow.sample.key.is_inbound] += added_count;
  const uint16_t token = LoadShared(entry.miss_token);
  return std::exchange(flow.miss_token, token) != token || added_count != 0;
}

std::optional<FlowVerdict> FlowTable::RenewEntry(Flow& flow) {
  const bool was_used = CollectCounts(flow);
  const Instant now = BootClock::now();
  if (was_used) flow.use_time = now;
  std::optional<FlowVerdict> verdict = ReadVerdict(datapath_, flow.sample, was_used);
  if (!verdict || verdict->action != flow.action || now > flow.use_time + kIdleTimeout) return std::nullopt;
  KernelEntry& entry = programs_.GetEntry(flow.index);
  StoreShared(entry.stamp, verdict->stamp);
  StoreShared(entry.expiry_ns, std::max(verdict->expiry, Instant()).time_since_epoch() / 1ns);
  return verdict;
}

void FlowTable::RecordToken(const FlowSample& sample, uint16_t token, absl::FunctionRef<bool(TenantId)> has_backlog) {
  Partition& partition = GetPartition(sample.key);
  const std::lock_guard lock(partition.mutex);
  const auto position = partition.flows.find(sample.key);
  if (position == partition.flows.end()) return;
  Flow& flow = position->second;
  KernelEntry& entry = programs_.GetEntry(flow.index);
  if (LoadShared(entry.miss_token) != token) return;
  // The entry would match none of the flow's packets any more.
  const bool is_outdated = sample.key.is_inbound != 0 ? sample.tag_state.v0 != flow.sample.tag_state.v0
                                                      : sample.ethernet != flow.sample.ethernet;
  const std::optional<FlowVerdict> verdict = is_outdated ? std::nullopt : RenewEntry(flow);
  if (!verdict) return RemoveFlow(partition.flows, position);
  if (!verdict->has_waiting_packets && !has_backlog(flow.action.header.tenant)) StoreShared(entry.drained_token, token);
}

void FlowTable::RemoveFlow(FlowMap& flows, FlowMap::iterator position) {
  Flow& flow = position->second;
  KernelEntry& entry = programs_.GetEntry(flow.index);
  StoreShared(entry.expiry_ns, 0);
  programs_.RemoveKey(flow.sample.key);
  CollectCounts(flow);
  if (LoadShared(entry.has_tcp_numbers) != 0) {
    RecordTcpNumbers(datapath_, flow.sample.key, LoadShared(entry.tcp_sequence_end),
                     LoadShared(entry.tcp_acknowledgement));
  }
  const std::lock_guard lock(mutex_);
  removed_entries_.push_back({flow.action.header.tenant, flow.index});
  flows.erase(position);
}

void FlowTable::RemoveConnection(const FlowKey& key) {
  Partition& partition = GetPartition(key);
  const std::lock_guard lock(partition.mutex);
  for (const FlowKey& each : {key, ReverseKey(key)}) {
    if (const auto found = partition.flows.find(each); found != partition.flows.end())
      RemoveFlow(partition.flows, found);
  }
}

void FlowTable::RefreshPartition(size_t partition_index) {
  Partition& partition = partitions_[partition_index];
  const std::lock_guard lock(partition.mutex);
  for (auto next = partition.flows.begin(); next != partition.flows.end();) {
    const auto position = next++;
    Flow& flow = position->second;
    if (GetDeviceId(GetPort(flow.sample.key)) != flow.device_id || !RenewEntry(flow))
      RemoveFlow(partition.flows, position);
  }
}

void FlowTable::RemoveAllFlows() {
  for (Partition& partition : partitions_) {
    const std::lock_guard lock(partition.mutex);
    for (auto next = partition.flows.begin(); next != partition.flows.end();) RemoveFlow(partition.flows, next++);
  }
}

std::vector<FlowTable::Allocation> FlowTable::TakeRemovedEntries() {
  const std::lock_guard lock(mutex_);
  return std::exchange(removed_entries_, {});
}

void FlowTable::FreeEntries(std::span<const Allocation> allocations) {
  const std::lock_guard lock(mutex_);
  for (const auto& [tenant, index] : allocations) {
    if (--entry_counts_[tenant] == 0) entry_counts_.erase(tenant);
    free_indexes_.push_back(index);
  }
}

bool FlowTable::HasEntries(absl::FunctionRef<bool(TenantId)> is_selected) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(entry_counts_, [&](const auto& item) { return is_selected(item.first); });
}

size_t FlowTable::GetEntryCount() const {
  const std::lock_guard lock(mutex_);
  return kMaxEntryCount - free_indexes_.size();
}

}  // namespace epochwall::flow_cache
