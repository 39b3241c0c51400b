#include "cli/backup/restored_keys.h"

#include <absl/strings/str_split.h>

#include <map>
#include <set>

#include "cli/backup/catalog_rows.h"
#include "control/api/history/changes.h"
#include "control/api/request/call.h"

namespace epochwall::backup {
namespace {

using api::RowType;

// An entry has only a digest of its request. No other write's response has this field.
bool IsConnectionDeletion(const proto::WriteResult& result) {
  return !result.is_transaction() && result.operations_size() == 1 &&
         result.operations(0).json().starts_with(R"({"initiator_count":)");
}

// The parts of a catalog that a restore can keep.
struct KeptState {
  explicit KeptState(const api::Catalog& catalog)
      : relays(ReadSingleRow<proto::RelaySet>(catalog, RowType::kRelays).SerializeAsString()) {
    VisitRows(catalog, RowType::kResource, [&](std::string_view, std::string_view value) {
      const auto resource = api::ParseRow<proto::Resource>(value);
      if (resource.has_host()) hosts.insert(resource.host().SerializeAsString());
      if (resource.has_port()) {
        bindings[{resource.project().number(), resource.id()}] = {resource.number(), resource.port().host().id(),
                                                                  resource.port().udp_address()};
      }
      if (!resource.has_project_settings()) return;
      auto& [id, token_ids] = projects[resource.number()];
      id = resource.id();
      for (const auto& token : resource.project_settings().tokens()) token_ids.insert(token.id());
    });
  }

  struct Binding {
    uint64_t port_number = 0;
    std::string host_id;
    std::string udp_address;
    bool operator==(const Binding&) const = default;
  };

  std::string relays;
  std::set<std::string> hosts;
  std::map<std::pair<uint64_t, std::string>, Binding> bindings;                // By project number and port ID.
  std::map<uint64_t, std::pair<std::string, std::set<std::string>>> projects;  // The ID and the tokens' IDs.
};

template <typename Map>
bool HasEqualEntry(const Map& first, const Map& second, const typename Map::key_type& key) {
  return first.contains(key) && second.contains(key) && first.at(key) == second.at(key);
}

bool IsEqualExceptForBinding(const proto::Resource& first, const proto::Resource& second) {
  proto::ResourceChange change;
  *change.mutable_before() = first;
  *change.mutable_after() = second;
  for (proto::Resource* resource : {change.mutable_before(), change.mutable_after()}) {
    proto::PortResource& port = *resource->mutable_port();
    port.clear_host();
    port.clear_udp_address();
    port.clear_previous_hosts();
    port.clear_binding();
    port.clear_reboot_epoch();
  }
  return !api::IsSubstantive(change);
}

// Decides by the request's target and not by its changes, which omit a field that had the requested value already.
class KeptWriteFinder {
 public:
  KeptWriteFinder(const api::Catalog& live, const api::Catalog& restored)
      : live_catalog_(live), restored_catalog_(restored), live_(live), restored_(restored) {}

  std::set<Epoch> ListEpochs(Epoch backup_epoch) const {
    std::set<Epoch> epochs;
    std::set<uint64_t> edited_ports;  // Up to this row, apart from their bindings.
    VisitRows(live_catalog_, RowType::kHistory, [&](std::string_view encoded_key, std::string_view value) {
      const auto key = api::RetainedKey::Decode(encoded_key);
      if (key.epoch <= backup_epoch) return;
      const auto entry = api::ParseRow<proto::HistoryEntry>(value);
      for (const proto::ResourceChange& change : entry.changes()) {
        if (change.after().has_port() && !IsEqualExceptForBinding(change.before(), change.after()))
          edited_ports.insert(change.after().number());
      }
      if (IsKeptWrite(key.project, entry, edited_ports)) epochs.insert(key.epoch);
    });
    return epochs;
  }

  // The last restore discarded the history of the keys that it kept. Returns its epoch if they remain valid, else 0.
  Epoch FindRepeatedRestoreEpoch(Epoch backup_epoch) const {
    const auto record = ReadSingleRow<proto::RestoreRecord>(live_catalog_, RowType::kRestoreRecord);
    if (record.restores().empty() || record.restores().rbegin()->backup_epoch() != backup_epoch) return 0;
    const auto is_subset = [](const auto& restored, const auto& live) {
      return std::ranges::all_of(restored,
                                 [&](const auto& entry) { return HasEqualEntry(restored, live, entry.first); });
    };
    const bool is_state_kept = live_.hosts == restored_.hosts && live_.relays == restored_.relays &&
                               is_subset(restored_.bindings, live_.bindings) &&
                               is_subset(restored_.projects, live_.projects);
    return is_state_kept ? record.restores().rbegin()->epoch() : 0;
  }

 private:
  bool IsKeptWrite(uint64_t project, const proto::HistoryEntry& entry, const std::set<uint64_t>& edited_ports) const {
    const std::pair<std::string, std::string> request = absl::StrSplit(entry.request(), ' ');
    if (!request.second.starts_with('/')) return false;  // No API call made this entry.
    const api::Call call = api::Call::Parse(request.first, request.second);
    const std::vector<std::string>& segments = call.segments;
    if (call.HasPath({"v1", "relays"})) return live_.relays == restored_.relays;
    if (call.HasPath({"v1", "hosts"}) || call.HasPath({"v1", "hosts", "*"})) return live_.hosts == restored_.hosts;
    if (call.method == "PUT" && call.HasPath({"v2.0", "ports", "*"}))
      return IsKeptPortUpdate(project, segments[2], entry, edited_ports);
    const bool is_token_write =
        segments.size() > 3 && ((segments[1] == "projects" && segments[3] == "tokens") ||
                                (segments[1] == "users" && segments[3] == "application_credentials"));
    return is_token_write && HasEqualEntry(live_.projects, restored_.projects, project);
  }

  bool IsKeptPortUpdate(uint64_t project, const std::string& id, const proto::HistoryEntry& entry,
                        const std::set<uint64_t>& edited_ports) const {
    if (!HasEqualEntry(live_.bindings, restored_.bindings, {project, id})) return false;
    const uint64_t number = live_.bindings.at({project, id}).port_number;
    const proto::Resource restored = restored_catalog_.FindResource({api::kOperatorTenant}, number).value();
    for (const proto::ResourceChange& change : entry.changes()) {
      if (change.after().id() != id) continue;
      // A write that reverted an earlier one must run again, because that one does.
      return IsEqualExceptForBinding(change.before(), restored) && IsEqualExceptForBinding(change.after(), restored);
    }
    if (edited_ports.contains(number)) return false;  // It may be a reversal that another write preceded.
    return IsEqualExceptForBinding(live_catalog_.FindResource({api::kOperatorTenant}, number).value(), restored);
  }

  const api::Catalog& live_catalog_;
  const api::Catalog& restored_catalog_;
  KeptState live_;
  KeptState restored_;
};

std::string FindResourceId(const api::Catalog& catalog, uint64_t number) {
  const std::optional<proto::Resource> resource = catalog.FindResource({api::kOperatorTenant}, number);
  return resource ? resource->id() : "";
}

// After an import, `restored` may use a number of `result` for another resource. A replay would show that one's lists.
bool HasConflictingNumber(const proto::WriteResult& result, const api::Catalog& restored) {
  return std::ranges::any_of(result.operations(), [&](const proto::OperationResult& operation) {
    return std::ranges::any_of(operation.resources(), [&](const proto::Resource& resource) {
      const std::string id = FindResourceId(restored, resource.number());
      return !id.empty() && id != resource.id();
    });
  });
}

}  // namespace

void CopyKeysOfKeptWrites(const api::Catalog& live, Epoch backup_epoch, api::Catalog& restored) {
  const int64_t log_time_ms = ReadSingleRow<proto::LogClockReading>(restored, RowType::kLogClock).time_ms();
  const KeptWriteFinder finder(live, restored);
  const std::set<Epoch> kept_epochs = finder.ListEpochs(backup_epoch);
  const Epoch repeated_restore_epoch = finder.FindRepeatedRestoreEpoch(backup_epoch);
  VisitRows(live, RowType::kIdempotency, [&](std::string_view encoded_key, std::string_view value) {
    api::RetainedKey key = api::RetainedKey::Decode(encoded_key);
    if (key.epoch <= backup_epoch) return;
    const auto entry = api::ParseRow<proto::IdempotencyEntry>(value);
    const bool is_kept =
        kept_epochs.contains(key.epoch) || key.epoch < repeated_restore_epoch || IsConnectionDeletion(entry.result());
    if (!is_kept || HasConflictingNumber(entry.result(), restored)) return;
    if (FindResourceId(live, key.project) != FindResourceId(restored, key.project)) return;
    key.log_time_ms = log_time_ms;  // The log clock returns to the backup's reading.
    restored.LoadRow(key.Encode(), value);
  });
}

}  // namespace epochwall::backup
