#include "api/store/row_store.h"

#include "api/store/member_page.h"

namespace epochwall::api {

RowValue RowStore::Set(std::string_view key, RowValue value) {
  accessed_bytes_ += key.size() + (value ? value->size() : 0);
  if (const RowType type = GetRowType(key); IsRetained(type)) {
    return (type == RowType::kHistory ? history_ : idempotency_).Set(RetainedKey::Decode(key), std::move(value));
  }
  const auto row = rows_.lower_bound(key);
  const bool exists = row != rows_.end() && row->first == key;
  UpdateDerivedState(key, exists ? &row->second : nullptr, value ? &*value : nullptr);
  if (!exists) {
    if (value) rows_.emplace_hint(row, key, std::move(*value));
    return std::nullopt;
  }
  RowValue previous = std::move(row->second);
  if (value) {
    row->second = std::move(*value);
  } else {
    rows_.erase(row);
  }
  return previous;
}

void RowStore::Undo(UndoLog log) {
  for (auto entry = log.rbegin(); entry != log.rend(); ++entry) Set(entry->key, std::move(entry->value));
}

void RowStore::UpdateDerivedState(std::string_view key, const std::string* before, const std::string* after) {
  const RowType type = GetRowType(key);
  if (type == RowType::kMemberPage) {
    page_texts_.erase(std::string(key));
  } else if (type == RowType::kResource) {
    const Resource old_resource = before ? ParseRow<Resource>(*before) : Resource();
    const Resource new_resource = after ? ParseRow<Resource>(*after) : Resource();
    index_.Replace(before ? &old_resource : nullptr, after ? &new_resource : nullptr);
    if (old_resource.has_project_settings()) projects_.erase(old_resource.number());
    if (new_resource.has_project_settings()) projects_.emplace(new_resource.number(), new_resource);
  }
}

void RowStore::VisitRowsFrom(std::string_view first_key, RowVisitor visit) const {
  auto row = rows_.lower_bound(first_key);
  for (; row != rows_.end() && GetRowType(row->first) < RowType::kHistory; ++row) {
    if (!visit(row->first, row->second)) return;
  }
  static_assert(static_cast<char>(RowType::kHistory) + 1 == static_cast<char>(RowType::kIdempotency));
  if (!history_.VisitFrom(first_key, visit) || !idempotency_.VisitFrom(first_key, visit)) return;
  while (row != rows_.end() && visit(row->first, row->second)) ++row;
}

const std::string* RowStore::Find(std::string_view key) const {
  if (IsRetained(GetRowType(key))) {
    const RetainedKey fields = RetainedKey::Decode(key);
    const RetainedRow* row = GetRetainedRows(fields.type).Find(fields.project, fields.epoch);
    return row == nullptr ? nullptr : &row->value;
  }
  const auto row = rows_.find(key);
  return row == rows_.end() ? nullptr : &row->second;
}

std::ranges::subrange<Rows::const_iterator> RowStore::FindRows(RowType type, uint64_t number) const {
  return {rows_.lower_bound(MakeKey(type, number)), rows_.lower_bound(MakeKey(type, number + 1))};
}

std::optional<Resource> RowStore::FindResource(uint64_t number) const {
  const std::string* value = Find(MakeKey(RowType::kResource, number));
  if (value == nullptr) return std::nullopt;
  CountRead(value->size());
  return ParseRow<Resource>(*value);
}

std::optional<Resource> RowStore::FindResource(ResourceKind kind, std::string_view id) const {
  for (const uint64_t number : index_.List(Index::kId, kind, HashText(id))) {
    if (Resource resource = GetResource(number); resource.id() == id) return resource;
  }
  return std::nullopt;
}

std::optional<Resource> RowStore::FindByUniqueKey(uint64_t owner, std::string_view key,
                                                  absl::FunctionRef<bool(const Resource&)> matches) const {
  for (const uint64_t number : index_.List(Index::kUniqueKey, owner, HashText(key))) {
    if (Resource resource = GetResource(number); matches(resource)) return resource;
  }
  return std::nullopt;
}

std::vector<IpPrefix> RowStore::ListMembers(uint64_t group) const {
  std::vector<IpPrefix> members;
  for (const auto& [key, page] : FindRows(RowType::kMemberPage, group)) DecodePage(page, members);
  return members;
}

void RowStore::AppendMembersJson(uint64_t group, std::string& output) const {
  const auto pages = FindRows(RowType::kMemberPage, group);
  if (pages.empty()) return;
  size_t stored_bytes = 0;
  for (const auto& [key, page] : pages) stored_bytes += page.size();
  constexpr size_t kMaxTextExpansion = 4;  // 6 stored bytes become at most 21, and 18 at most 52.
  output.reserve(output.size() + stored_bytes * kMaxTextExpansion);
  for (const auto& [key, page] : pages) {
    std::string& text = page_texts_[key];
    if (text.empty()) text = FormatPage(page);
    output += text;
  }
  output.pop_back();
}

}  // namespace epochwall::api
