#include "control/api/store/row_version.h"

#include <algorithm>

namespace epochwall::api {
namespace {

constexpr size_t kEntriesPerRead = 256;

template <typename Images, typename Key, typename Image>
void KeepOlderImage(const Images& images, const Key& key, const Image*& oldest) {
  const auto entry = images.find(key);
  if (entry != images.end() && (oldest == nullptr || entry->second.sequence < oldest->sequence)) {
    oldest = &entry->second;
  }
}

}  // namespace

const BeforeImages::RowImage* RowVersion::FindImage(std::string_view key) const {
  const BeforeImages::RowImage* oldest = nullptr;
  for (const BeforeImages* images : hidden_) KeepOlderImage(images->rows(), key, oldest);
  return oldest;
}

int64_t RowVersion::GetCount(const ResourceIndex::Counter& counter) const {
  const BeforeImage<int64_t>* oldest = nullptr;
  for (const BeforeImages* images : hidden_) KeepOlderImage(images->counts(), counter, oldest);
  return oldest == nullptr ? tables_.GetIndex().GetCount(counter) : oldest->value;
}

const std::string* RowVersion::Find(std::string_view key) const {
  const BeforeImages::RowImage* image = FindImage(key);
  return image == nullptr ? tables_.Find(key) : image->value.get();
}

void RowVersion::VisitRowsFrom(std::string_view first_key, RowVisitor visit, std::string_view prefix) const {
  std::vector<std::ranges::subrange<BeforeImages::RowImages::const_iterator>> cursors;
  cursors.reserve(hidden_.size());
  for (const BeforeImages* images : hidden_) {
    cursors.emplace_back(images->rows().lower_bound(first_key), images->rows().end());
  }
  const auto visit_images_through = [&](std::optional<std::string_view> last_key) {
    while (true) {
      std::erase_if(cursors, std::ranges::empty);
      if (cursors.empty()) return true;
      const auto get_key = [](const auto& cursor) -> std::string_view { return cursor.front().first; };
      const std::string_view key = get_key(std::ranges::min(cursors, {}, get_key));
      if (last_key && key > *last_key) return true;
      if (!key.starts_with(prefix)) return false;
      for (auto& cursor : cursors) cursor.advance(get_key(cursor) == key ? 1 : 0);
      if (const std::string* value = Find(key); value != nullptr && !visit(key, *value)) return false;
    }
  };
  bool continues = true;
  tables_.VisitRowsFrom(first_key, [&](std::string_view key, std::string_view value) {
    return continues = visit_images_through(key) && key.starts_with(prefix) && (!IsCurrent(key) || visit(key, value));
  });
  if (continues) visit_images_through(std::nullopt);
}

// A history row never changes, and the caller's `end` excludes those added since, so only expired ones have images.
std::pair<RetainedKey, const std::string*> RowVersion::FindHistoryRow(uint64_t project, Epoch first, Epoch end,
                                                                      bool is_newest) const {
  if (first >= end) return {};
  RetainedKey best_key;
  const std::string* best_value = nullptr;
  const auto consider_row = [&](const RetainedKey& key, const std::string* value) {
    if (value == nullptr || (best_value != nullptr && (key.epoch > best_key.epoch) != is_newest)) return;
    best_key = key;
    best_value = value;
  };
  if (const auto rows = tables_.GetRetainedRows(RowType::kHistory).FindRange(project, first, end)) {
    const RetainedRow& row = is_newest ? rows.back() : rows.front();
    consider_row(row.key, &row.value);
  }
  for (const BeforeImages* images : hidden_) {
    const std::ranges::subrange rows(images->rows().lower_bound(MakeKey(RowType::kHistory, project, first)),
                                     images->rows().lower_bound(MakeKey(RowType::kHistory, project, end)));
    if (rows.empty()) continue;
    const auto& [key, image] = is_newest ? rows.back() : rows.front();
    consider_row(RetainedKey::Decode(key), image.value.get());
  }
  return {best_key, best_value};
}

std::optional<IndexEntry> RowVersion::ReadIndex(Index index, const IndexEntry& first, const IndexEntry& last,
                                                std::vector<uint64_t>& numbers) const {
  absl::InlinedVector<IndexEntry, 8> entries;
  IndexEntry bound = last;  // Every source has been read up to here.
  const auto read_source = [&](const BeforeImages* images) {
    size_t entry_count = 0;
    const ResourceIndex& source = images == nullptr ? tables_.GetIndex() : images->index();
    source.VisitEntries(index, first, bound, [&](const IndexEntry& entry) {
      const std::string key = hidden_.empty() ? "" : MakeKey(RowType::kResource, entry.number);
      if (FindImage(key) == (images == nullptr ? nullptr : &images->rows().at(key))) entries.push_back(entry);
      if (++entry_count < kEntriesPerRead) return true;
      bound = entry;
      return false;
    });
  };
  read_source(nullptr);
  std::ranges::for_each(hidden_, read_source);
  if (!hidden_.empty()) std::ranges::sort(entries);
  for (const IndexEntry& entry : entries) {
    if (entry <= bound) numbers.push_back(entry.number);
  }
  if (bound == last) return std::nullopt;
  ++bound.number;
  return bound;
}

}  // namespace epochwall::api
