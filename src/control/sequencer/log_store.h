// What the sequencer needs of etcd: a compare-and-swap on one key, and range reads that may be stale.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"

namespace epochwall::sequencer {

inline constexpr char kHeadKey[] = "head";
// After compression. etcd accepts 10 MiB, and a write may also have other records, parts and two checkpoint chunks.
inline constexpr size_t kMaxStoredRecordBytes = size_t{7} << 20;

struct KeyValue {
  std::string key;
  std::string value;
};

// [begin, end)
struct KeyRange {
  bool operator==(const KeyRange&) const = default;

  std::string begin;
  std::string end;
};

// Atomic, and takes effect only if the value of kHeadKey is `expected_head` (empty: the key is missing).
// With no puts and no deletions it is a barrier: it changes nothing, but is ordered with the other writes.
struct StoreWrite {
  std::optional<std::string> expected_head;  // Absent: unconditional.
  std::vector<KeyValue> puts;
  std::vector<KeyRange> deletions;
  int64_t restore_lock_revision = 0;  // A second condition: see control/etcd/restore_lock.h.
  bool is_takeover = false;           // Adds a third, that this controller has not been removed.
};

struct StoreWriteResult {
  enum class Status {
    kOrdered,     // Whether it took effect shows in `head`.
    kOutOfSpace,  // The store refuses puts, but `head` is valid.
    kTooLarge,    // The store refuses a request of this size, also if it is repeated. `head` is empty.
    kUnknown,
  };
  Status status = Status::kUnknown;
  std::string head;                // The value of kHeadKey at some time after the write was ordered.
  uint64_t term = 0;               // Rises when the store elects a leader.
  bool has_lock_conflict = false;  // With kUnknown: this attempt failed because of `restore_lock_revision`.
};

// `head` and `values` are from one state of the store, which may be any past state.
struct StoreReadResult {
  bool is_ok = false;
  std::string head;
  std::vector<KeyValue> values;  // In key order.
  uint64_t term = 0;
};

// Each callback is called once, within a few seconds, never inside the call and never after its caller is destroyed.
// A write may be attempted several times, also after its callback.
class LogStore {
 public:
  using WriteCallback = std::function<void(Instant now, StoreWriteResult result)>;
  using ReadCallback = std::function<void(Instant now, StoreReadResult result)>;

  virtual ~LogStore() = default;

  virtual void Write(const StoreWrite& write, WriteCallback callback) = 0;
  virtual void Read(const KeyRange& range, ReadCallback callback) = 0;
  // The latest read returned damaged values, so a store with several members reads from another one next.
  virtual void AvoidLastReadMember() {}
};

}  // namespace epochwall::sequencer
