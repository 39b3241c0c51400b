#include "switch/pipeline/usage_store.h"

namespace epochwall::datapath {
namespace {

using conntrack::PageStore;

// For 131,072 ports and tenants, in 16 MiB.
constexpr size_t kMaxPageCount = 2048;

}  // namespace

UsageStore::UsageStore(PageStore& pages) : pool_(pages, PageStore::kUsageTag, kMaxPageCount) {
  for (conntrack::PageNumber page = 0; page < pages.page_count(); ++page) {
    if (pages.GetTag(page) != PageStore::kUsageTag) continue;
    pool_.AdoptPage(page, [&](UsageRecord& record) {
      Item& item = items_[{record.tenant, record.port}] = {&record};
      if (record.port != PortId{}) MarkDeparted(item, /*may_exist=*/true);
    });
  }
}

void UsageStore::PutTenant(TenantId tenant, uint64_t fingerprint, uint64_t generation) {
  UsageRecord*& record = items_[{tenant, {}}].record;
  if (record == nullptr) record = &pool_.AddRecord({.tenant = tenant, .fingerprint = fingerprint});
  record->fingerprint = fingerprint;
  record->generation = generation;
}

void UsageStore::EraseTenant(TenantId tenant) {
  std::vector<Key> erased_keys;
  for (auto item = items_.lower_bound({tenant, {}}); item != items_.end() && item->first.first == tenant; ++item) {
    item->second.record->usage = {};
    if (item->second.departure || item->first.second == PortId{}) erased_keys.push_back(item->first);
  }
  for (const Key& key : erased_keys) EraseItem(key);
}

TrafficUsage& UsageStore::AttachPort(TenantId tenant, PortId port, uint64_t fingerprint) {
  Item& item = items_[{tenant, port}];
  if (item.record == nullptr) item.record = &pool_.AddRecord({.tenant = tenant, .port = port});
  if (const auto departure = std::exchange(item.departure, {})) departures_.erase(*departure);
  UsageRecord& record = *item.record;
  if (record.fingerprint != 0 && record.fingerprint != fingerprint) MergeIntoTenant(record);
  record.fingerprint = fingerprint;
  return record.usage;
}

void UsageStore::DetachPort(TenantId tenant, PortId port, bool is_deleted) {
  Item& item = items_.at({tenant, port});
  if (item.record->usage.IsZero()) return EraseItem({tenant, port});
  MarkDeparted(item, !is_deleted);
  // Only one, because after a start `departures_` also has the ports that have yet to be attached.
  if (departures_.size() <= kMaxDepartedPortCount) return;
  const Key oldest = departures_.begin()->second;
  MergeIntoTenant(*items_.at(oldest).record);
  EraseItem(oldest);
}

void UsageStore::MarkDeparted(Item& item, bool may_exist) {
  item.departure = {may_exist, ++departure_count_};
  departures_[*item.departure] = {item.record->tenant, item.record->port};
}

// A kill in between loses the counts instead of doubling them.
void UsageStore::MergeIntoTenant(UsageRecord& record) {
  const TrafficUsage usage = std::exchange(record.usage, {});
  conntrack::OrderStores();
  if (const auto found = items_.find({record.tenant, {}}); found != items_.end())
    found->second.record->usage.Add(usage);
}

void UsageStore::EraseItem(Key key) {
  const Item item = items_.extract(key).mapped();
  if (item.departure) departures_.erase(*item.departure);
  pool_.FreeRecord(*item.record);
}

void UsageStore::VisitTenants(absl::FunctionRef<void(const UsageRecord&)> visit) const {
  for (const auto& [key, item] : items_) {
    if (key.second == PortId{}) visit(*item.record);
  }
}

std::vector<UsageView> UsageStore::ListTenants(TenantId first, TenantId last) const {
  std::vector<UsageView> views;
  for (auto item = items_.lower_bound({first, {}}); item != items_.end() && item->first.first <= last; ++item) {
    const UsageRecord& record = *item->second.record;
    const uint64_t number = ToNumber(record.tenant);
    if (views.empty() || views.back().number != number)
      views.push_back({number, record.port == PortId{} ? record.fingerprint : 0});
    views.back().usage.Add(record.usage);
  }
  std::erase_if(views, [](const UsageView& view) { return view.usage.IsZero(); });
  return views;
}

std::vector<UsageView> UsageStore::ListPorts(TenantId tenant, PortId first, PortId last) const {
  std::vector<UsageView> views;
  for (auto item = items_.lower_bound({tenant, first}); item != items_.end() && item->first <= Key{tenant, last};
       ++item) {
    const UsageRecord& record = *item->second.record;
    if (record.port != PortId{} && !record.usage.IsZero())
      views.push_back({ToNumber(record.port), record.fingerprint, record.usage});
  }
  return views;
}

std::vector<UsageView> UsageStore::ListAttachedPorts() const {
  std::vector<UsageView> views;
  for (const auto& [key, item] : items_) {
    if (key.second != PortId{} && !item.departure && !item.record->usage.IsZero())
      views.push_back({ToNumber(key.second), item.record->fingerprint, item.record->usage});
  }
  return views;
}

}  // namespace epochwall::datapath
