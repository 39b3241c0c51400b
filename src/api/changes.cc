#include "api/changes.h"

#include <algorithm>

namespace epochwall::api {
namespace {

std::string EncodeSubstance(Resource resource) {
  resource.clear_revision_number();
  resource.clear_updated_at();
  resource.clear_epoch();
  if (resource.has_port()) resource.mutable_port()->clear_network_admin_state_down();
  return resource.SerializeAsString();
}

}  // namespace

std::vector<proto::ResourceChange> ListResourceChanges(const RowStore& store, const UndoLog& settled) {
  std::vector<proto::ResourceChange> changes;
  for (const UndoEntry& entry : settled) {
    if (GetRowType(entry.key) != RowType::kResource) continue;
    proto::ResourceChange& change = changes.emplace_back();
    if (entry.value) *change.mutable_before() = ParseRow<Resource>(*entry.value);
    if (const std::string* value = store.Find(entry.key)) *change.mutable_after() = ParseRow<Resource>(*value);
    if (!GetSubject(change).has_address_group()) continue;

    const std::string prefix = MakeKey(RowType::kMember, GetSubject(change).number());
    for (auto member = std::ranges::lower_bound(settled, prefix, {}, &UndoEntry::key);
         member != settled.end() && member->key.starts_with(prefix); ++member) {
      auto& members = member->value ? *change.mutable_removed_members() : *change.mutable_added_members();
      members.Add(member->key.substr(kNumberedKeyBytes));
    }
  }
  return changes;
}

bool IsSubstantive(const proto::ResourceChange& change) {
  if (!change.has_before() || !change.has_after()) return change.has_before() != change.has_after();
  return !change.added_members().empty() || !change.removed_members().empty() ||
         EncodeSubstance(change.before()) != EncodeSubstance(change.after());
}

}  // namespace epochwall::api
