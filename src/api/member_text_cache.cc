#include "api/member_text_cache.h"

#include "api/row_keys.h"
#include "common/ip_address.h"

namespace epochwall::api {
namespace {

constexpr size_t kChunkBytes = 4096;

}  // namespace

void MemberTextCache::Invalidate(std::string_view member_key) {
  auto chunk = chunks_.upper_bound(member_key);
  if (chunk == chunks_.begin()) return;
  --chunk;
  if (chunk->first.starts_with(member_key.substr(0, kNumberedKeyBytes))) chunk->second.clear();
}

void MemberTextCache::EraseGroup(uint64_t group) {
  chunks_.erase(chunks_.lower_bound(MakeKey(RowType::kMember, group)),
                chunks_.lower_bound(MakeKey(RowType::kMember, group + 1)));
}

void MemberTextCache::AppendMembers(const Rows& rows, uint64_t group, std::string& output) {
  const std::string group_end = MakeKey(RowType::kMember, group + 1);
  const auto first = chunks_.try_emplace(MakeKey(RowType::kMember, group)).first;
  size_t byte_count = 0;
  for (auto chunk = first; chunk != chunks_.end() && chunk->first < group_end;) {
    if (chunk->second.empty()) FormatChunk(rows, chunk, group_end);
    byte_count += chunk->second.size();
    chunk = chunk->second.empty() && chunk != first ? chunks_.erase(chunk) : std::next(chunk);
  }
  if (byte_count == 0) {
    chunks_.erase(first);
    return;
  }
  constexpr size_t kClosingBytes = 16;  // Room for the caller's brackets, which would otherwise copy everything.
  output.reserve(output.size() + byte_count + kClosingBytes);
  for (auto chunk = first; chunk != chunks_.end() && chunk->first < group_end; ++chunk) output += chunk->second;
  output.pop_back();
}

// A chunk that has grown to twice the target size is split; the remainder becomes a stale chunk that is formatted next.
void MemberTextCache::FormatChunk(const Rows& rows, Chunks::iterator chunk, std::string_view group_end) {
  const auto next = std::next(chunk);
  const std::string_view end = next == chunks_.end() ? group_end : std::min(group_end, std::string_view(next->first));
  std::string& text = chunk->second;
  const std::string* split_key = nullptr;
  size_t split_offset = 0;
  for (auto row = rows.lower_bound(chunk->first); row != rows.end() && row->first < end; ++row) {
    if (text.size() >= kChunkBytes && split_key == nullptr) {
      split_key = &row->first;
      split_offset = text.size();
    } else if (text.size() >= 2 * kChunkBytes) {
      text.resize(split_offset);
      text.shrink_to_fit();
      chunks_.try_emplace(next, *split_key);
      return;
    }
    text += '"';
    text += IpPrefix::Decode(std::string_view(row->first).substr(kNumberedKeyBytes))->ToString();
    text += "\",";
  }
}

}  // namespace epochwall::api
