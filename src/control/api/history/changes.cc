#include "control/api/history/changes.h"

#include <algorithm>

#include "control/api/store/member_page.h"

namespace epochwall::api {
namespace {

std::string EncodeOwnFields(Resource resource) {
  resource.clear_revision_number();
  resource.clear_updated_at();
  resource.clear_epoch();
  resource.clear_kept_edit_epoch();
  resource.clear_kept_migration_epoch();
  if (resource.has_port()) resource.mutable_port()->clear_network_admin_state_down();
  return resource.SerializeAsString();
}

void ListMemberChanges(const RowStore& store, const UndoLog& settled, proto::ResourceChange& change) {
  const std::string group_key = MakeKey(RowType::kMemberPage, GetSubject(change).number());
  std::vector<IpPrefix> before;
  std::vector<IpPrefix> after;
  for (auto entry = std::ranges::lower_bound(settled, group_key, {}, &UndoEntry::key);
       entry != settled.end() && entry->key.starts_with(group_key); ++entry) {
    if (entry->value) DecodePage(*entry->value, before);
    if (const RowValue page = store.Find(entry->key)) DecodePage(*page, after);
  }
  change.set_added_members(EncodePage(SubtractMembers(after, before)));
  change.set_removed_members(EncodePage(SubtractMembers(before, after)));
}

}  // namespace

std::vector<proto::ResourceChange> ListResourceChanges(const RowStore& store, const UndoLog& settled) {
  std::vector<proto::ResourceChange> changes;
  for (const UndoEntry& entry : settled) {
    if (GetRowType(entry.key) != RowType::kResource) continue;
    proto::ResourceChange& change = changes.emplace_back();
    if (entry.value) *change.mutable_before() = ParseRow<Resource>(*entry.value);
    if (const RowValue value = store.Find(entry.key)) *change.mutable_after() = ParseRow<Resource>(*value);
    if (GetSubject(change).has_address_group()) ListMemberChanges(store, settled, change);
  }
  return changes;
}

bool IsSubstantive(const proto::ResourceChange& change) {
  if (!change.has_before() || !change.has_after()) return change.has_before() != change.has_after();
  return !change.added_members().empty() || !change.removed_members().empty() ||
         EncodeOwnFields(change.before()) != EncodeOwnFields(change.after());
}

}  // namespace epochwall::api
