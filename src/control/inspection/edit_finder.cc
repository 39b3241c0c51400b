#include "control/inspection/edit_finder.h"

#include <set>

#include "control/api/history/changes.h"
#include "control/api/history/retention.h"
#include "control/api/resources/rendering.h"

namespace epochwall::inspection {
namespace {

// This runs on the sequencer's thread.
constexpr size_t kMaxRowCount = 32;
constexpr size_t kMaxParsedBytes = 64 << 10;

bool MayChangeVerdict(const proto::ResourceChange& change, uint64_t project, bool is_allowed) {
  const proto::Resource& subject = api::GetSubject(change);
  if (subject.project().number() != project) return subject.address_group().shared();
  const bool is_creation = !change.has_before();
  // A new rule brings only its own action, and a deleted one only the opposite.
  if (subject.has_rule() && is_creation == change.has_after())
    return ((subject.rule().rule().action() == proto::Rule::ALLOW) == is_creation) == is_allowed;
  if (is_creation && (subject.has_network() || (subject.has_port() && !subject.port().has_router()))) return false;
  return !subject.has_log() && !subject.has_security_group() && !subject.has_project_settings() &&
         !subject.has_qos_policy();
}

}  // namespace

const EditRange& EditFinder::FindEdits(uint64_t project, bool is_allowed, Epoch first_epoch, Epoch last_epoch) {
  const auto [position, is_new] = ranges_.try_emplace({project, is_allowed, first_epoch, last_epoch});
  if (is_new) position->second = ReadHistory(project, is_allowed, first_epoch, last_epoch);
  return position->second;
}

EditRange EditFinder::ReadHistory(uint64_t project, bool is_allowed, Epoch first_epoch, Epoch last_epoch) const {
  const api::RowStore& store = inspection_.catalog().GetRows();
  EditRange whole_range{first_epoch, last_epoch};
  // A restore changes the policy without an edit.
  if (!store.IsHistoryLoaded() || GetGeneration(first_epoch - 1) != GetGeneration(last_epoch)) return whole_range;
  EditRange range{last_epoch + 1, 0};
  size_t row_count = 0;
  size_t byte_count = 0;
  // The operator's history has the shared address groups.
  for (const uint64_t owner : std::set{project, ToNumber(api::kOperatorTenant)}) {
    if (api::GetHistoryFloor(store, owner) >= first_epoch && first_epoch != last_epoch) return whole_range;
    for (Epoch next = first_epoch; const auto row = store.FindHistoryRow(owner, next, last_epoch + 1, false);) {
      if (++row_count > kMaxRowCount) return whole_range;
      next = row->key.epoch + 1;
      json::object edit{{"epoch", row->key.epoch}, {"time", api::FormatTime(row->key.time)}};
      byte_count += row->value.size();
      if (byte_count <= kMaxParsedBytes) {
        const auto entry = api::ParseRow<proto::HistoryEntry>(row->value);
        if (std::ranges::none_of(entry.changes(),
                                 [&](const auto& each) { return MayChangeVerdict(each, project, is_allowed); }))
          continue;
        edit["actor"] = entry.actor();
        edit["request"] = entry.request();
        for (const proto::ResourceChange& change : entry.changes()) {
          if (!change.has_after() && owner == project)
            range.deleted_resources[change.before().number()] = change.before();
        }
      }
      range.first_epoch = std::min(range.first_epoch, row->key.epoch);
      range.last_epoch = std::max(range.last_epoch, row->key.epoch);
      range.edit = range.first_epoch == range.last_epoch ? json::value(std::move(edit)) : json::value();
    }
  }
  return range.last_epoch != 0 ? range : whole_range;
}

}  // namespace epochwall::inspection
