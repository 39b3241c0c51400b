#include "control/api/history/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "absl/container/btree_map.h"
#include "control/api/history/changes.h"
#include "control/api/history/restore_record.h"
#include "control/api/history/retention.h"
#include "control/api/request/api_error.h"
#include "control/api/resources/rendering.h"
#include "control/api/resources/type_table.h"
#include "control/api/store/member_page.h"

namespace epochwall::api {
namespace {

constexpr int64_t kDefaultPageSize = 100;
constexpr int64_t kMaxPageSize = 1'000;
constexpr size_t kMaxPageBytes = 1 << 20;  // Of stored entries.

// From a member to +1 if it was added, -1 if it was removed.
using MemberBalance = absl::btree_map<IpPrefix, int>;

json::array RenderMembers(std::string_view members) {
  json::array texts;
  for (const IpPrefix& member : DecodePage(members)) texts.emplace_back(member.ToString());
  return texts;
}

json::object RenderChange(const proto::ResourceChange& change) {
  const ResourceType& type = GetResourceType(GetSubject(change).kind_case());
  json::object object = SummarizeChange(change);
  object["before"] = change.has_before() ? json::value(RenderResource(type, nullptr, change.before())) : json::value();
  object["after"] = change.has_after() ? json::value(RenderResource(type, nullptr, change.after())) : json::value();
  if (GetSubject(change).has_address_group()) {
    object["added_addresses"] = RenderMembers(change.added_members());
    object["removed_addresses"] = RenderMembers(change.removed_members());
  }
  return object;
}

// A rule's change also concerns its security group.
bool ConcernsResource(const proto::ResourceChange& change, const std::string& id) {
  const Resource& subject = GetSubject(change);
  return subject.id() == id || (subject.has_rule() && subject.rule().security_group_id() == id);
}

// Returns nothing if no change concerns `resource_id`.
std::optional<json::object> RenderEntry(const RetainedRow& row, const std::optional<std::string>& resource_id) {
  const auto entry = ParseRow<proto::HistoryEntry>(row.value);
  json::array changes;
  for (const proto::ResourceChange& change : entry.changes()) {
    if (!resource_id || ConcernsResource(change, *resource_id)) changes.push_back(RenderChange(change));
  }
  if (resource_id && changes.empty()) return std::nullopt;
  const RetainedKey& key = row.key;
  json::object object = {
      {"epoch", key.epoch}, {"time", FormatTime(key.time)}, {"actor", entry.actor()}, {"request", entry.request()}};
  object["changes"] = std::move(changes);
  return object;
}

// `host_numbers` has each host's first number since its latest registration, by ID.
NetChangeKey AssignKey(const proto::ResourceChange& change, std::map<std::string, uint64_t>& host_numbers) {
  const Resource& subject = GetSubject(change);
  if (!subject.has_host()) return {subject.number(), ""};
  if (!change.has_before()) host_numbers.erase(subject.id());
  return {host_numbers.try_emplace(subject.id(), subject.number()).first->second, subject.id()};
}

void MergeChange(const NetChangeKey& key, proto::ResourceChange& change, NetChanges& net_changes,
                 std::map<NetChangeKey, MemberBalance>& balances) {
  for (const IpPrefix& member : DecodePage(change.added_members())) ++balances[key][member];
  for (const IpPrefix& member : DecodePage(change.removed_members())) --balances[key][member];
  const auto [entry, is_first] = net_changes.try_emplace(key);
  NetChange& net = entry->second;
  net.highest_revision = std::max<uint64_t>(net.highest_revision, GetSubject(change).revision_number());
  if (is_first) net.change.set_allocated_before(change.release_before());
  net.change.set_allocated_after(change.release_after());
}

}  // namespace

std::map<uint64_t, proto::HistoryEntry> BuildHistoryEntries(const Caller& caller, const Call& call,
                                                            std::vector<proto::ResourceChange> changes) {
  std::map<uint64_t, proto::HistoryEntry> entries;
  for (proto::ResourceChange& change : changes) {
    // A project gets an entry even without a substantive change, because its resources show this epoch.
    proto::HistoryEntry& entry = entries[GetSubject(change).project().number()];
    if (IsSubstantive(change)) *entry.add_changes() = std::move(change);
  }
  if (entries.empty()) entries[ToNumber(caller.tenant)];
  for (auto& [project, entry] : entries) {
    entry.set_actor(caller.token_id);
    entry.set_request(fmt::format("{} {}", call.method, call.path));
  }
  return entries;
}

NetChanges MergeHistory(const RowStore& store, uint64_t project, Epoch from, Epoch to, std::string_view from_field) {
  NetChanges net_changes;
  std::map<NetChangeKey, MemberBalance> balances;
  std::map<std::string, uint64_t> host_numbers;
  Epoch merged_epoch = from;
  while (true) {
    const auto row = store.FindHistoryRow(project, merged_epoch + 1, to + 1, /*is_newest=*/false);
    // After each read, because other projects' writes may expire rows while a rollback runs.
    if (const Epoch floor = GetHistoryFloor(store, project); merged_epoch < floor) {
      throw ApiError(410, "HistoryExpired",
                     fmt::format("{} {} is older than the oldest retained epoch, {}.", from_field, from, floor));
    }
    if (!row) break;
    merged_epoch = row->key.epoch;
    auto entry = ParseRow<proto::HistoryEntry>(row->value);
    for (proto::ResourceChange& change : *entry.mutable_changes()) {
      MergeChange(AssignKey(change, host_numbers), change, net_changes, balances);
    }
  }
  for (const auto& [key, balance] : balances) {
    proto::ResourceChange& change = net_changes[key].change;
    for (const auto& [member, count] : balance) {
      if (count > 0) *change.mutable_added_members() += EncodePage({&member, 1});
      if (count < 0) *change.mutable_removed_members() += EncodePage({&member, 1});
    }
  }
  std::erase_if(net_changes, [](const auto& entry) { return !IsSubstantive(entry.second.change); });
  return net_changes;
}

void CheckEpochExists(const RowStore& store, uint64_t project, std::string_view field, Epoch epoch, Epoch head) {
  RefuseDiscardedEpoch(store, field, epoch);
  RefuseUnrecordedEpoch(store, project, field, epoch, head);
  if (epoch > head) ThrowInvalidInput(field, std::to_string(epoch), fmt::format("is after epoch {}", head));
}

json::object SummarizeChange(const proto::ResourceChange& change) {
  const Resource& subject = GetSubject(change);
  const char* action = !change.has_before() ? "create" : change.has_after() ? "update" : "delete";
  return {{"action", action},
          {"type", subject.has_qos_policy() ? "qos_policy" : GetNames(subject.kind_case()).singular},
          {"id", subject.id()},
          {"name", subject.name()}};
}

std::string ReadHistory(const View& view, const Call& call, Epoch head) {
  call.RefuseParametersExcept({"project_id", "since", "before", "limit", "resource_id"});
  const RowStore& store = view.GetStore();
  const uint64_t project = view.SelectProject(call.FindParameter("project_id")).number();
  const Epoch first = call.FindIntegerParameter("since").value_or(0) + 1;
  RefuseDiscardedEpoch(store, "since", first - 1);
  RefuseUnrecordedEpoch(store, project, "since", first - 1, head);
  const Epoch end = std::min<Epoch>(head + 1, call.FindIntegerParameter("before").value_or(INT64_MAX));
  const size_t limit =
      std::clamp<int64_t>(call.FindIntegerParameter("limit").value_or(kDefaultPageSize), 1, kMaxPageSize);
  const auto resource_id = call.FindParameter("resource_id");

  auto row = store.FindHistoryRow(project, first, end, /*is_newest=*/true);
  json::array entries;
  size_t byte_count = 0;
  for (; row && entries.size() < limit && byte_count < kMaxPageBytes;
       row = store.FindHistoryRow(project, first, row->key.epoch, /*is_newest=*/true)) {
    std::optional<json::object> entry = RenderEntry(*row, resource_id);
    if (!entry) continue;
    entries.push_back(std::move(*entry));
    byte_count += row->value.size();
  }
  json::object body;
  body["history"] = std::move(entries);
  body["oldest_epoch"] = GetHistoryFloor(store, project);
  body["has_more"] = row.has_value();
  return json::serialize(body);
}

std::string ReadDiff(const View& view, const Call& call, Epoch head) {
  call.RefuseParametersExcept({"project_id", "from", "to"});
  const uint64_t project = view.SelectProject(call.FindParameter("project_id")).number();
  const auto from = call.FindIntegerParameter("from");
  if (!from) ThrowBadRequest("The query parameter 'from' is required.");
  const Epoch to = call.FindIntegerParameter("to").value_or(head);
  CheckEpochExists(view.GetStore(), project, "to", to, head);
  CheckEpochExists(view.GetStore(), project, "from", *from, to);
  json::array changes;
  for (const auto& [key, net] : MergeHistory(view.GetStore(), project, *from, to, "from")) {
    changes.push_back(RenderChange(net.change));
  }
  json::object body = {{"from", *from}, {"to", to}};
  body["changes"] = std::move(changes);
  return json::serialize(body);
}

}  // namespace epochwall::api
