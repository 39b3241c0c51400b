#include "control/api/store/row_tables.h"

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

RowUpdate::RowUpdate(std::string_view row_key, RowValue new_value) : key(row_key), value(std::move(new_value)) {
  if (value && GetRowType(key) == RowType::kResource) after = ParseRow<Resource>(*value);
}

void RowTables::ReadOldResource(RowUpdate& update) const {
  if (GetRowType(update.key) != RowType::kResource) return;
  if (const std::string* value = Find(update.key)) update.before = ParseRow<Resource>(*value);
}

RowValue RowTables::Apply(RowUpdate& update) {
  const std::string_view key = update.key;
  RowValue& value = update.value;
  switch (GetRowType(key)) {
    case RowType::kHistory:
      return history_.Set(RetainedKey::Decode(key), std::move(value));
    case RowType::kIdempotency: {
      const RetainedKey fields = RetainedKey::Decode(key);
      return (fields.IsGeneratedKey() ? generated_keys_ : idempotency_).Set(fields, std::move(value));
    }
    case RowType::kMemberPage:
      return SetMemberPage(key, std::move(value));
    case RowType::kResource:
      return SetResource(update);
    case RowType::kReservedIds:
      return SetReservedIds(key, std::move(value));
    case RowType::kHostPlacement:
    case RowType::kPortPlacement:
    case RowType::kPendingDelisting:
      return placements_.Set(key, std::move(value));
    default:
      return SetRow(other_rows_, key, std::move(value));
  }
}

RowValue RowTables::SetResource(RowUpdate& update) {
  const uint64_t number = ReadNumber(update.key, 1);
  index_.Replace(update.before ? &*update.before : nullptr, update.after ? &*update.after : nullptr);
  if (update.before && update.before->has_project_settings()) projects_.erase(number);
  if (update.after && update.after->has_project_settings())
    projects_[number] = std::make_shared<Resource>(*update.after);
  return resources_.Set(number, std::move(update.value));
}

void RowTables::LoadResource(uint64_t number, std::string value) {
  lacks_indexes_ = true;
  resources_.Set(number, std::move(value));
}

void RowTables::BuildIndexes() {
  resources_.VisitFrom({}, [&](std::string_view key, std::string_view value) {
    auto resource = ParseRow<Resource>(value);
    index_.Replace(nullptr, &resource);
    if (resource.has_project_settings())
      projects_[ReadNumber(key, 1)] = std::make_shared<Resource>(std::move(resource));
    return true;
  });
}

void RowTables::PatchResource(uint64_t number, absl::FunctionRef<void(std::string&)> patch) {
  std::string* value = resources_.Find(number);
  if (value == nullptr) return;
  patch(*value);
  if (projects_.contains(number)) projects_[number] = std::make_shared<Resource>(ParseRow<Resource>(*value));
}

RowValue RowTables::SetMemberPage(std::string_view key, RowValue value) {
  const std::string text_key(key);
  page_texts_.GetShard(text_key).erase(text_key);
  const auto pages = member_pages_.try_emplace(ReadNumber(key, 1)).first;
  RowValue previous = SetRow(pages->second, key, std::move(value));
  if (pages->second.empty()) member_pages_.erase(pages);
  return previous;
}

RowValue RowTables::SetReservedIds(std::string_view key, RowValue value) {
  const uint64_t project = ReadNumber(key, 1);
  const Epoch epoch = ReadNumber(key, kNumberedKeyBytes);
  if (const std::string* previous = FindRow(other_rows_, key)) {
    for (const uint64_t fingerprint : ReadNumbers(*previous)) reservations_.erase({fingerprint, project, epoch});
  }
  for (const uint64_t fingerprint : ReadNumbers(value.value_or(""))) reservations_.emplace(fingerprint, project, epoch);
  return SetRow(other_rows_, key, std::move(value));
}

std::vector<std::pair<uint64_t, Epoch>> RowTables::ListReservations(uint64_t fingerprint) const {
  std::vector<std::pair<uint64_t, Epoch>> reservations;
  auto entry = reservations_.lower_bound({fingerprint, 0, 0});
  while (entry != reservations_.end() && std::get<0>(*entry) == fingerprint) {
    const uint64_t project = std::get<1>(*entry);
    entry = reservations_.upper_bound({fingerprint, project, UINT64_MAX});
    reservations.emplace_back(project, std::get<2>(*std::prev(entry)));
  }
  return reservations;
}

const Rows& RowTables::GetMemberPages(uint64_t group) const {
  static const Rows kNoPages;
  const auto pages = member_pages_.find(group);
  return pages == member_pages_.end() ? kNoPages : pages->second;
}

size_t RowTables::GetRowCount() const {
  size_t row_count = resources_.GetRowCount() + placements_.GetRowCount() + other_rows_.size() +
                     history_.GetRowCount() + idempotency_.GetRowCount() + generated_keys_.GetRowCount();
  for (const auto& [group, pages] : member_pages_) row_count += pages.size();
  return row_count;
}

void RowTables::VisitRowsFrom(std::string_view first_key, RowVisitor visit) const {
  auto row = other_rows_.lower_bound(first_key);
  const auto visit_others_before = [&](RowType type) {
    for (const std::string end_key = MakeKey(type); row != other_rows_.end() && row->first < end_key; ++row) {
      if (!visit(row->first, row->second)) return false;
    }
    return true;
  };
  if (first_key < MakeKey(RowType::kMemberPage)) {
    if (!visit_others_before(RowType::kHistory) || !history_.VisitFrom(first_key, visit)) return;
    if (!visit_others_before(RowType::kIdempotency) || !idempotency_.VisitFrom(first_key, visit, generated_keys_))
      return;
  }
  if (!visit_others_before(RowType::kMemberPage) || !VisitMemberPagesFrom(first_key, visit)) return;
  if (!visit_others_before(RowType::kHostPlacement) || !placements_.VisitFrom(first_key, visit)) return;
  if (!visit_others_before(RowType::kResource) || !resources_.VisitFrom(first_key, visit)) return;
  while (row != other_rows_.end() && visit(row->first, row->second)) ++row;
}

bool RowTables::VisitMemberPagesFrom(std::string_view first_key, RowVisitor visit) const {
  const std::optional<uint64_t> first_group = GetFirstNumber(RowType::kMemberPage, first_key);
  if (!first_group) return true;
  for (auto group = member_pages_.lower_bound(*first_group); group != member_pages_.end(); ++group) {
    for (auto page = group->second.lower_bound(first_key); page != group->second.end(); ++page) {
      if (!visit(page->first, page->second)) return false;
    }
  }
  return true;
}

const std::string* RowTables::Find(std::string_view key) const {
  switch (GetRowType(key)) {
    case RowType::kHistory:
    case RowType::kIdempotency: {
      const RetainedKey fields = RetainedKey::Decode(key);
      const RetainedRow* row = GetRetainedRows(fields.type, fields.IsGeneratedKey()).Find(fields.project, fields.epoch);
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

const std::string& RowTables::GetPageText(std::string_view key, std::string_view page) {
  const std::string text_key(key);
  std::string& text = page_texts_.GetShard(text_key)[text_key];
  if (text.empty()) text = FormatPage(page);
  return text;
}

}  // namespace epochwall::api
