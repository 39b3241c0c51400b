// Carries flow records from the shards to the thread that writes them, and limits their rate.
//
// A shard never waits here. What exceeds the rate or the capacity is omitted, and counted for its project. The projects
// that have made a record lately share the rate equally.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "switch/conntrack/flow_counters.h"
#include "switch/pipeline/reports.h"

namespace epochwall::datapath {

enum class FlowEvent : uint8_t { kOpen, kDeny, kCut, kResume, kClose };
inline constexpr auto kFlowEventNames = std::to_array<std::string_view>({"open", "deny", "cut", "resume", "close"});

enum class OmissionCause : uint8_t { kRateLimit, kBacklog, kWriteError, kNoMemory };
inline constexpr auto kOmissionCauseNames =
    std::to_array<std::string_view>({"rate_limit", "backlog", "write_error", "no_memory"});

// A project's share of the queue. It lives as long as the queue.
struct FlowLogAccount {
  // Those that no line of the files counts yet.
  uint64_t CountPendingOmissions(size_t cause) const {
    const uint64_t reported_count = reported_counts[cause];
    return omitted_counts[cause] - reported_count;
  }

  std::string project_id;
  FlowLogAccount* older_account = nullptr;
  Relaxed<Instant> full_time;  // Of its token bucket. Shards that race for it may each get one token.
  std::atomic<bool> is_active = false;
  std::atomic<int> scan_count = 0;  // The shards that have not yet recorded all cuts and resumptions of its edits.
  std::array<std::atomic<uint64_t>, kOmissionCauseNames.size()> omitted_counts{};
  std::array<std::atomic<uint64_t>, kOmissionCauseNames.size()> reported_counts{};
};

struct FlowLogRecord {
  FlowLogAccount* account = nullptr;
  FlowEvent event{};
  std::string_view reason;  // Static. Why the connection was denied, cut or closed.
  WallTime time;
  WallTime start_time;
  WallTime last_packet_time;
  PortId initiator_port{};
  PortId responder_port{};
  packet::Tuple tuple;  // In the original direction.
  std::optional<PublicEndView> public_end;
  conntrack::TrafficCount original;
  conntrack::TrafficCount reply;
  VerdictRecord admission;
  VerdictRecord verdict;
  // For a cut or a resumption, the edit's epoch is from this one to `verdict.epoch`.
  Epoch first_epoch = 0;
};

struct FlowLogBatch {
  bool IsEmpty() const { return records.empty() && garbage.empty(); }

  std::vector<FlowLogRecord> records;
  std::vector<std::shared_ptr<const void>> garbage;  // Too large to free between two packets.
};

class FlowLogQueue {
 public:
  static constexpr uint32_t kDefaultRecordsPerSecond = 10'000;
  static constexpr size_t kCapacity = 65'536;

  explicit FlowLogQueue(uint32_t records_per_second = kDefaultRecordsPerSecond)
      : interval_(Duration(1s) / records_per_second) {}
  ~FlowLogQueue();

  // Neither takes a lock, so a preempted writer stops no shard.
  FlowLogAccount& GetAccount(const std::string& project_id);
  std::vector<FlowLogAccount*> ListAccounts();
  // Takes a token, or else counts the record as omitted. The caller has `unpushed_count` others.
  bool TryAdmit(Instant now, FlowLogAccount& account, FlowEvent event, size_t unpushed_count);
  // Whether a record that can wait should, because it might otherwise be omitted.
  bool ShouldDefer(Instant now, const FlowLogAccount& account) const;
  void CountOmittedRecords(FlowLogAccount& account, OmissionCause cause, uint64_t count);
  // Empties `batch`, unless another thread is using the queue.
  void TryPush(FlowLogBatch& batch);

  // The rest is for the writer.
  // Returns once WakeWriter has followed the last ExchangeBatch.
  void WaitForWork() const { has_work_.wait(false); }
  void WakeWriter();
  // Takes what is queued, and keeps the memory of `batch`, which must be empty.
  void ExchangeBatch(FlowLogBatch& batch);
  // Returns whether any project is still active.
  bool DeactivateIdleAccounts(Instant now);

 private:
  const Duration interval_;
  std::atomic<int64_t> active_count_ = 0;
  std::atomic<size_t> size_ = 0;
  std::atomic<bool> has_work_ = false;
  std::mutex batch_mutex_;
  FlowLogBatch batch_;
  std::atomic<FlowLogAccount*> newest_account_ = nullptr;  // Owns the list.
};

}  // namespace epochwall::datapath
