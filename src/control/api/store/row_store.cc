#include "control/api/store/row_store.h"

#include "control/api/store/member_page.h"

namespace epochwall::api {
namespace {

RowValue SetRow(Rows& rows, std::string_view key, RowValue value) {
  const auto row = rows.lower_bound(key);
  if (row == rows.end() || row->first != key) {
    if (value) rows.emplace_hint(row, key, std::move(*value));
    return std::nullopt;
  }
  if (value) return std::exchange(row->second, std::move(*value));
  RowValue previous = std::move(row->second);
  rows.erase(row);
  return previous;
}

const std::string* FindRow(const Rows& rows, std::string_view key) {
  const auto row = rows.find(key);
  return row == rows.end() ? nullptr : &row->second;
}

}  // namespace

RowValue RowStore::Set(std::string_view key, RowValue value) {
  accessed_bytes_ += key.size() + (value ? value->size() : 0);
  switch (GetRowType(key)) {
    case RowType::kHistory:
      return history_.Set(RetainedKey::Decode(key), std::move(value));
    case RowType::kIdempotency:
      return idempotency_.Set(RetainedKey::Decode(key), std::move(value));
    case RowType::kMemberPage:
      return SetMemberPage(key, std::move(value));
    case RowType::kResource:
      return SetResource(ReadNumber(key, 1), std::move(value));
    case RowType::kHostPlacement:
    case RowType::kPortPlacement:
    case RowType::kPendingDelisting:
      return placements_.Set(key, std::move(value));
    default:
      return SetRow(other_rows_, key, std::move(value));
  }
}

void RowStore::Undo(UndoLog log) {
  for (auto entry = log.rbegin(); entry != log.rend(); ++entry) Set(entry->key, std::move(entry->value));
}

RowValue RowStore::SetResource(uint64_t number, RowValue value) {
  const std::string* const before = resources_.Find(number);
  const Resource old_resource = before ? ParseRow<Resource>(*before) : Resource();
  const Resource new_resource = value ? ParseRow<Resource>(*value) : Resource();
  index_.Replace(before ? &old_resource : nullptr, value ? &new_resource : nullptr);
  if (old_resource.has_project_settings()) projects_.erase(old_resource.number());
  if (new_resource.has_project_settings()) projects_.emplace(new_resource.number(), new_resource);
  return resources_.Set(number, std::move(value));
}

RowValue RowStore::SetMemberPage(std::string_view key, RowValue value) {
  page_texts_.erase(absl::string_view(key.data(), key.size()));
  const auto pages = member_pages_.try_emplace(ReadNumber(key, 1)).first;
  RowValue previous = SetRow(pages->second, key, std::move(value));
  if (pages->second.empty()) member_pages_.erase(pages);
  return previous;
}

const Rows& RowStore::GetMemberPages(uint64_t group) const {
  static const Rows kNoPages;
  const auto pages = member_pages_.find(group);
  return pages == member_pages_.end() ? kNoPages : pages->second;
}

size_t RowStore::GetRowCount() const {
  size_t row_count = resources_.GetRowCount() + placements_.GetRowCount() + other_rows_.size() +
                     history_.GetRowCount() + idempotency_.GetRowCount();
  for (const auto& [group, pages] : member_pages_) row_count += pages.size();
  return row_count;
}

void RowStore::VisitRowsFrom(std::string_view first_key, RowVisitor visit) const {
  auto row = other_rows_.lower_bound(first_key);
  const auto visit_others_before = [&](RowType type) {
    for (const std::string end_key = MakeKey(type); row != other_rows_.end() && row->first < end_key; ++row) {
      if (!visit(row->first, row->second)) return false;
    }
    return true;
  };
  if (!visit_others_before(RowType::kHistory) || !history_.VisitFrom(first_key, visit)) return;
  if (!visit_others_before(RowType::kIdempotency) || !idempotency_.VisitFrom(first_key, visit)) return;
  if (!visit_others_before(RowType::kMemberPage) || !VisitMemberPagesFrom(first_key, visit)) return;
  if (!visit_others_before(RowType::kHostPlacement) || !placements_.VisitFrom(first_key, visit)) return;
  if (!visit_others_before(RowType::kResource) || !resources_.VisitFrom(first_key, visit)) return;
  while (row != other_rows_.end() && visit(row->first, row->second)) ++row;
}

bool RowStore::VisitMemberPagesFrom(std::string_view first_key, RowVisitor visit) const {
  const std::optional<uint64_t> first_group = GetFirstNumber(RowType::kMemberPage, first_key);
  if (!first_group) return true;
  for (auto group = member_pages_.lower_bound(*first_group); group != member_pages_.end(); ++group) {
    for (auto page = group->second.lower_bound(first_key); page != group->second.end(); ++page) {
      if (!visit(page->first, page->second)) return false;
    }
  }
  return true;
}

const std::string* RowStore::Find(std::string_view key) const {
  switch (GetRowType(key)) {
    case RowType::kHistory:
    case RowType::kIdempotency: {
      const RetainedKey fields = RetainedKey::Decode(key);
      const RetainedRow* row = GetRetainedRows(fields.type).Find(fields.project, fields.epoch);
      return row == nullptr ? nullptr : &row->value;
    }
    case RowType::kMemberPage:
      return FindRow(GetMemberPages(ReadNumber(key, 1)), key);
    case RowType::kResource:
      return resources_.Find(ReadNumber(key, 1));
    case RowType::kHostPlacement:
    case RowType::kPortPlacement:
    case RowType::kPendingDelisting:
      return placements_.Find({GetRowType(key), ReadNumber(key, 1)});
    default:
      return FindRow(other_rows_, key);
  }
}

std::optional<Resource> RowStore::FindResource(uint64_t number) const {
  const std::string* value = resources_.Find(number);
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
  for (const auto& [key, page] : GetMemberPages(group)) DecodePage(page, members);
  return members;
}

void RowStore::AppendMembersJson(uint64_t group, std::string& output) const {
  const Rows& pages = GetMemberPages(group);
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
