// The store's versions and key ranges. The etcd members use these too, so this header needs no library.
#pragma once

#include <fmt/format.h>

#include <algorithm>

#include "control/sequencer/log_store.h"
#include "proto/store.pb.h"

namespace epochwall::sequencer {

// See docs/formats.md, "Versions".
inline constexpr uint32_t kStoreFormatVersion = 5;
// The newest that a controller of 0.3.0 reads, and the oldest that is written.
inline constexpr uint32_t kCompatibleStoreFormatVersion = 3;

// Keys that are numbered without gaps.
struct KeySeries {
  std::string GetKey(uint64_t index) const { return fmt::format("{}{:016x}", prefix, index); }
  KeyRange GetRange(uint64_t first_index, uint64_t end_index) const { return {GetKey(first_index), GetKey(end_index)}; }

  const char* prefix;
};

inline constexpr KeySeries kLogEntries{"log/"};
inline constexpr KeySeries kCheckpointChunks{"checkpoint/"};
inline constexpr KeySeries kPolicyChunks{"policy/"};

// etcd applies a deletion key by key, and later writes wait meanwhile.
inline constexpr uint64_t kDeletedKeysPerWrite = 32;

inline uint64_t GetFirstNeededEntryIndex(const proto::StoreHead& head) {
  const proto::PolicyCheckpoints& policy = head.policy();
  return std::min(
      {head.checkpoint().first_entry_index(),
       policy.has_checkpoint() ? policy.checkpoint().first_entry_index() : UINT64_MAX,
       policy.has_unfinished_checkpoint() ? policy.unfinished_checkpoint().first_entry_index() : UINT64_MAX});
}

// Whether a checkpoint has replaced keys that `head` still lists.
inline bool NeedsTrim(const proto::StoreHead& head) {
  return head.first_entry_index() < GetFirstNeededEntryIndex(head) ||
         head.first_chunk_index() < head.checkpoint().first_chunk_index() ||
         head.policy().first_chunk_index() < head.policy().checkpoint().first_chunk_index();
}

// Removes a few of those keys from `head`, and adds them to `deletions`.
inline void AddTrim(proto::StoreHead& head, std::vector<KeyRange>& deletions) {
  const auto delete_keys = [&](const KeySeries& series, uint64_t first_index, uint64_t end_index) {
    end_index = std::min(end_index, first_index + kDeletedKeysPerWrite);
    if (first_index < end_index) deletions.push_back(series.GetRange(first_index, end_index));
    return end_index;
  };
  head.set_first_entry_index(delete_keys(kLogEntries, head.first_entry_index(), GetFirstNeededEntryIndex(head)));
  head.set_first_chunk_index(
      delete_keys(kCheckpointChunks, head.first_chunk_index(), head.checkpoint().first_chunk_index()));
  proto::PolicyCheckpoints& policy = *head.mutable_policy();
  policy.set_first_chunk_index(
      delete_keys(kPolicyChunks, policy.first_chunk_index(), policy.checkpoint().first_chunk_index()));
}

}  // namespace epochwall::sequencer
