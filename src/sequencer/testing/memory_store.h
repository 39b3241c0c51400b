// The contents and semantics of a LogStore, in memory. Tests and the simulator add delay and faults around it.
#pragma once

#include <map>

#include "sequencer/log_store.h"

namespace epochwall::sequencer {

struct MemoryStore {
  std::string GetHead() const {
    const auto found = values.find(kHeadKey);
    return found == values.end() ? "" : found->second;
  }

  StoreWriteResult ApplyWrite(const StoreWrite& write) {
    if (is_full && !write.puts.empty()) return {StoreWriteResult::Status::kOutOfSpace, GetHead()};
    if (!write.expected_head || *write.expected_head == GetHead()) {
      for (const KeyRange& range : write.deletions) {
        values.erase(values.lower_bound(range.begin), values.lower_bound(range.end));
      }
      for (const KeyValue& put : write.puts) values[put.key] = put.value;
    }
    return {StoreWriteResult::Status::kOrdered, GetHead()};
  }

  StoreReadResult ReadRange(const KeyRange& range) const {
    StoreReadResult result{true, GetHead(), {}};
    for (auto value = values.lower_bound(range.begin); value != values.end() && value->first < range.end; ++value) {
      result.values.push_back({value->first, value->second});
    }
    return result;
  }

  std::map<std::string, std::string> values;
  bool is_full = false;
};

}  // namespace epochwall::sequencer
