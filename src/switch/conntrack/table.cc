// Table's operations on entries. table_pages.cc has those on pages and partitions.
#include "switch/conntrack/table.h"

namespace epochwall::conntrack {
namespace {

void InheritPin(const Entry& tombstone, Entry& connection) {
  connection.flags |= tombstone.flags & (Entry::kPinned | Entry::kPinReplicated | Entry::kReplacedPin);
  if (!tombstone.HasAny(Entry::kPinned)) return;
  if (tombstone.IsTcp()) {
    // The connection has a handshake of its own.
    connection.flags = (connection.flags & ~Entry::kPinReplicated) | Entry::kReplacedPin;
  } else {
    connection.datagram.highest_stamp = tombstone.datagram.highest_stamp;
  }
}

}  // namespace

Slot Table::FindConnectionInIndex(const Partition& partition, const HashedKey& key) const {
  return partition.index->Find(key.hash,
                               [&](Slot slot) { return HasKey(slot, partition, key.key, Entry::kKeyAndTypeMask); });
}

SlotList Table::FindAll(const Partition& partition, const HashedKey& key) const {
  SlotList slots;
  partition.index->Find(key.hash, [&](Slot slot) {
    if (HasKey(slot, partition, key.key, Key::kKindMask)) slots.push_back(slot);
    return false;
  });
  return slots;
}

FlowSlots Table::SelectFlow(const SlotList& slots, PortId remote_port) const {
  FlowSlots flow;
  for (const Slot slot : slots) {
    if (GetEntry(slot).remote_port == remote_port) flow[GetEntry(slot).GetType()] = slot;
  }
  return flow;
}

Provenance& Table::GetProvenance(Slot slot) const {
  return reinterpret_cast<Provenance*>(pages_.GetPage((slot >> kSlotBits) + 1))[-1 - ptrdiff_t{slot & kIndexMask}];
}

void Table::CountEntry(Partition& partition, EntryType type, int difference) {
  const auto counter = type == EntryType::kTombstone ? &Usage::tombstone_count : &Usage::entry_count;
  partition.usage.*counter += difference;
  if (partition.tenant_usage != nullptr && !std::exchange(partition.has_unpublished_usage, true)) {
    shards_[partition.shard_index].unpublished_partitions.push_back(&partition);
  }
}

void Table::SetPublishedUsage(Partition& partition, Usage usage) {
  const Usage old = std::exchange(partition.published_usage, usage);
  for (SharedUsage* total : {partition.tenant_usage, &usage_}) {
    if (usage.entry_count != old.entry_count) total->entry_count += usage.entry_count - old.entry_count;
    if (usage.tombstone_count != old.tombstone_count)
      total->tombstone_count += usage.tombstone_count - old.tombstone_count;
  }
}

void Table::PublishUsage(size_t shard_index) {
  for (Partition* partition : shards_[shard_index].unpublished_partitions) {
    partition->has_unpublished_usage = false;
    SetPublishedUsage(*partition, partition->usage);
  }
  shards_[shard_index].unpublished_partitions.clear();
}

void Table::SetTenantUsage(Partition& partition, SharedUsage* tenant_usage) {
  if (tenant_usage != nullptr) AttachPages(partition, SIZE_MAX);
  PublishUsage(partition.shard_index);
  if (partition.tenant_usage != nullptr) SetPublishedUsage(partition, {});
  partition.tenant_usage = tenant_usage;
  if (tenant_usage != nullptr) SetPublishedUsage(partition, partition.usage);
}

// For a free slot.
void Table::WriteRow(Slot slot, Entry entry, const Key& key, const Provenance& provenance) {
  entry.flags &= ~Entry::kLive;
  GetEntry(slot) = entry;
  GetProvenance(slot) = provenance;
  if (key.IsIpv6()) GetUpperAddresses(slot) = key.upper;
  OrderStores();
  GetEntry(slot).flags |= Entry::kLive;
}

Slot Table::Insert(Partition& partition, const HashedKey& key, Entry entry, const Provenance& provenance) {
  const EntryType type = entry.GetType();
  const bool is_connection = type == EntryType::kConnection;
  const bool is_change = is_connection && entry.version != kInitialVersion;
  Slot slot = kNoSlot;
  for (const Slot other_slot : FindAll(partition, key)) {
    Entry& other = GetEntry(other_slot);
    if (other.remote_port != entry.remote_port) {
      other.flags |= Entry::kSharesKey;
      entry.flags |= Entry::kSharesKey;
    } else if (is_connection && other.GetType() == EntryType::kTombstone) {
      slot = other_slot;
    }
  }
  entry.addresses = key.key.addresses;
  entry.l4_ports = key.key.l4_ports;
  entry.kind = key.key.kind;
  entry.flags |= Entry::kLive;
  // A connection is a tombstone until it is whole.
  entry.SetType(is_connection ? EntryType::kTombstone : type);
  if (slot != kNoSlot) {
    CountEntry(partition, EntryType::kTombstone, -1);
    MarkPageChanged(slot);
    ClearCounters(slot);
    entry.version = GetEntry(slot).version;
    InheritPin(GetEntry(slot), entry);
    GetEntry(slot) = entry;
    GetProvenance(slot) = provenance;
    MarkChanged(partition, slot);
  } else {
    slot = AllocateSlot(partition, key.key.IsIpv6());
    if (slot == kNoSlot) return kNoSlot;
    WriteRow(slot, entry, key.key, provenance);
    partition.index->Insert(key.hash, slot);
    if (is_change) MarkChanged(partition, slot);
  }
  OrderStores();
  GetEntry(slot).SetType(type);
  CountEntry(partition, type, 1);
  return slot;
}

void Table::ReplaceSynEntryWithTombstone(Partition& partition, Slot slot) {
  ChangeType(partition, slot, EntryType::kTombstone);
  GetEntry(slot).tcp = {};
}

void Table::ChangeType(Partition& partition, Slot slot, EntryType type) {
  Entry& entry = GetEntry(slot);
  if (entry.GetType() == type) return;
  MarkPageChanged(slot);
  CountEntry(partition, entry.GetType(), -1);
  OrderStores();
  entry.SetType(type);
  OrderStores();
  CountEntry(partition, type, 1);
}

void Table::MarkChanged(Partition& partition, Slot slot) {
  if (!partition.IsTable()) return;
  const uint64_t version = ++partition.header->version;
  OrderStores();
  GetEntry(slot).version = version;
  OrderStores();
  partition.log.push_back(slot);
  if (!std::exchange(partition.is_in_change_list, true))
    shards_[partition.shard_index].changed_ports.push_back(partition.header->port);
}

void Table::Delete(Partition& partition, Slot slot) {
  Entry& entry = GetEntry(slot);
  MarkPageChanged(slot);
  CountEntry(partition, entry.GetType(), -1);
  if (entry.GetType() != EntryType::kConnection || !partition.IsTable()) return FreeSlot(partition, slot);
  MarkChanged(partition, slot);
  entry.flags |= Entry::kWasConnection;
  OrderStores();
  entry.SetType(EntryType::kTombstone);
  CountEntry(partition, EntryType::kTombstone, 1);
}

void Table::TakeChangedPorts(size_t shard_index, absl::FunctionRef<void(PortId)> visit) {
  for (const PortId port : shards_[shard_index].changed_ports) {
    if (Partition* partition = FindPartition(port)) partition->is_in_change_list = false;
    visit(port);
  }
  shards_[shard_index].changed_ports.clear();
}

uint32_t Table::Scan(const Partition& partition, uint32_t cursor, size_t max_page_count,
                     absl::FunctionRef<bool(Slot)> visit) const {
  for (; cursor >> kSlotBits < partition.attached_page_count; cursor = (cursor | kIndexMask) + 1) {
    if (max_page_count-- == 0) return cursor;
    const PageNumber page = partition.pages[cursor >> kSlotBits];
    for (; (cursor & kIndexMask) < kCapacities[page_states_[page].is_ipv6]; ++cursor) {
      const Slot slot = page << kSlotBits | (cursor & kIndexMask);
      if (GetEntry(slot).HasAny(Entry::kLive) && !visit(slot)) return cursor;
    }
  }
  return kScanEnd;
}

}  // namespace epochwall::conntrack
