#include "control/api/store/database.h"

#include <algorithm>

#include "control/api/store/instance_ports.h"

namespace epochwall::api {

void Database::OpenSnapshot(Snapshot& snapshot) {
  snapshot = {std::make_shared<BeforeImages>()};
  for (const Write* write : writes_) snapshot.push_back(write->images);
  snapshots_.push_back(&snapshot);
}

void Database::CancelWrites() {
  for (Write* write : std::exchange(writes_, {})) {
    write->is_cancelled = true;
    for (const auto& [key, image] : write->images->rows()) {
      RowUpdate update(key, image.value ? RowValue(*image.value) : std::nullopt);
      tables_.ReadOldResource(update);
      Apply(nullptr, update);
    }
  }
}

RowVersion Database::GetVersion(const Write* write) const {
  RowVersion version(tables_);
  for (const Write* other : writes_) {
    if (other != write) version.HideChanges(*other->images);
  }
  return version;
}

RowVersion Database::GetVersion(const Snapshot& snapshot) const {
  RowVersion version(tables_);
  for (const auto& images : snapshot) version.HideChanges(*images);
  return version;
}

void Database::Lock(Write* write, LockId lock, bool is_exclusive) {
  LockMode mode = is_exclusive ? LockMode::kExclusive : LockMode::kShared;
  for (Write* other : writes_) {
    const auto held = other->locks.find(lock);
    if (other == write || held == other->locks.end()) continue;
    if (is_exclusive || held->second == LockMode::kExclusive) throw LockConflict(lock);
    mode = held->second = LockMode::kSharedWithoutUpgrade;
  }
  if (write == nullptr) return;
  LockMode& held_mode = write->locks[lock];
  if (is_exclusive && held_mode == LockMode::kSharedWithoutUpgrade) throw LockConflict(lock);
  held_mode = std::max(held_mode, mode);
}

RowValue Database::Apply(Write* write, RowUpdate& update) {
  if (write != nullptr || !snapshots_.empty()) {
    const std::string* value = tables_.Find(update.key);
    const BeforeImages::RowImage image{++last_sequence_, value ? std::make_shared<std::string>(*value) : nullptr};
    if (write != nullptr) write->images->Record(tables_, update, image);
    for (const Snapshot* snapshot : snapshots_) snapshot->front()->Record(tables_, update, image);
  }
  for (const std::optional<Resource>* resource : {&update.before, &update.after}) {
    if (!uses_keystone_ || !*resource || !(*resource)->port().has_host() || !IsInstancePort(**resource)) continue;
    (write != nullptr ? write->hosts_with_changed_ports : hosts_with_changed_ports_)
        .insert((*resource)->port().host().id());
  }
  return tables_.Apply(update);
}

void Database::EndWrite(const Write& write) {
  std::erase(writes_, &write);
  hosts_with_changed_ports_.insert(write.hosts_with_changed_ports.begin(), write.hosts_with_changed_ports.end());
}

uint64_t Database::AllocateNumber(uint64_t minimum) {
  const uint64_t number = std::max(minimum, first_unreserved_number_);
  // Without a background write, the counter row is up to date before the next write starts.
  if (HasWrites()) first_unreserved_number_ = number + 1;
  return number;
}

}  // namespace epochwall::api
