#include "switch/flow_log/log_writer.h"

#include <pthread.h>

#include <thread>

#include "switch/flow_log/search.h"

namespace epochwall::flow_log {
namespace {

using datapath::FlowLogAccount;
using datapath::FlowLogRecord;
using datapath::kOmissionCauseNames;
using datapath::OmissionCause;

// A busy switch wakes the thread at most once in this time.
constexpr Duration kWriteInterval = 20ms;
constexpr Duration kOmissionInterval = 1s;
// Records queue during a search, and other projects' searches wait.
constexpr Duration kSearchTime = 200ms;
// A search for an edit's records waits this long for the scan that makes them.
constexpr Duration kMaxCutWaitTime = 1s;
// A deferred scan takes each token as soon as it may, so its account is deferring only nearly all the time.
constexpr Duration kDeferralMargin = 500ms;
constexpr int kMaxSearchCountPerProject = 16;
constexpr Duration kStallTime = 2s;
constexpr Duration kExitTimeout = 500ms;
constexpr std::string_view kStallProblem = "the disk of the flow log does not respond";

}  // namespace

class LogWriter::Thread {
 public:
  struct Search {
    proto::FlowQuery query;
    AnswerHandler handle;
    Instant wait_deadline = BootClock::now() + kMaxCutWaitTime;
  };

  Thread(Options options, std::shared_ptr<datapath::FlowLogQueue> queue)
      : options_(std::move(options)), queue_(std::move(queue)), formatter_(options_.host_id) {}

  void Run() {
    pthread_setname_np(pthread_self(), "flow log");
    // It then does not preempt a worker when it wakes.
    const sched_param parameters{};
    pthread_setschedparam(pthread_self(), SCHED_BATCH, &parameters);
    for (bool is_last_pass = false; !is_last_pass;) {
      queue_->WaitForWork();
      queue_->ExchangeBatch(batch_);
      is_last_pass = is_stopping_;
      if (is_last_pass) {
        WriteRecords();
        queue_->ExchangeBatch(batch_);  // What arrived between the last exchange and the stop.
      }
      WriteRecords();
      const bool is_active = WriteOmissions(is_last_pass);
      const bool has_searched = RunSearch();
      progress_time_ = Instant::max();
      if (!is_active && !has_searched && !HasSearches()) {
        batch_ = {};
        continue;
      }
      queue_->WakeWriter();
      if (!has_searched && !is_stopping_) std::this_thread::sleep_for(kWriteInterval);
    }
    directory_.reset();  // A successor may be waiting for it.
  }

  void Stop() {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
      searches_.clear();
    }
    queue_->WakeWriter();
  }

  // Returns why it has not taken `search`, or else nothing.
  std::string_view AddSearch(Search& search) {
    if (IsStalled()) return kStallProblem;
    const std::lock_guard lock(mutex_);
    const auto get_project_id = [](const Search& each) { return each.query.project_id(); };
    if (std::ranges::count(searches_, get_project_id(search), get_project_id) >= kMaxSearchCountPerProject)
      return "too many searches of the project's flow log are waiting";
    searches_.push_back(std::move(search));
    queue_->WakeWriter();
    return {};
  }

  uint64_t CountPendingOmissions(const std::string& project_id) const {
    uint64_t count = 0;
    for (const FlowLogAccount* const account : queue_->ListAccounts()) {
      if (!project_id.empty() && account->project_id != project_id) continue;
      for (size_t cause = 0; cause < kOmissionCauseNames.size(); ++cause)
        count += account->CountPendingOmissions(cause);
    }
    return count;
  }

  std::string DescribeProblem() const {
    const std::lock_guard lock(mutex_);
    return IsStalled() ? std::string(kStallProblem) : write_error_;
  }

  void WriteMetrics(MetricsWriter& writer) const {
    writer.AddCounter("switch_flow_records_total", "Flow records that were written.", record_count_);
    const std::vector<FlowLogAccount*> accounts = queue_->ListAccounts();
    for (size_t cause = 0; cause < kOmissionCauseNames.size(); ++cause) {
      uint64_t count = 0;
      for (const FlowLogAccount* const account : accounts) count += account->omitted_counts[cause];
      writer.AddCounter("switch_omitted_flow_records_total", "Flow records that were not written.", count,
                        {{"reason", std::string(kOmissionCauseNames[cause])}});
    }
  }

 private:
  struct Lines {
    std::string text;
    uint64_t first_sequence = 0;
    uint64_t last_sequence = 0;
    uint64_t count = 0;
  };

  bool IsStalled() const { return progress_time_.load() < BootClock::now() - kStallTime; }

  // Throws std::system_error.
  LogDirectory& OpenDirectory() {
    progress_time_ = BootClock::now();
    if (!directory_) directory_.emplace(options_.directory, options_.max_byte_count);
    return *directory_;
  }

  // Returns false if `write` throws.
  bool TryWrite(const std::function<void(LogDirectory&)>& write) {
    std::string error;
    try {
      write(OpenDirectory());
    } catch (const std::system_error& failure) {
      error = std::string("flow records are omitted: ") + failure.what();
    }
    const std::lock_guard lock(mutex_);
    write_error_ = error;
    return error.empty();
  }

  // Sequences rise across projects and restarts, and are never below the record's time.
  uint64_t TakeSequence(WallTime time) {
    const uint64_t previous = std::max(last_sequence_, directory_ ? directory_->last_sequence() : 0);
    return last_sequence_ = std::max<uint64_t>(previous + 1, ToUnixMicroseconds(time));
  }

  void WriteRecords() {
    batch_.garbage.clear();
    if (batch_.records.empty()) return;
    if (!directory_) TryWrite([](LogDirectory&) {});
    std::map<FlowLogAccount*, std::vector<const FlowLogRecord*>> projects;
    for (const FlowLogRecord& record : batch_.records) projects[record.account].push_back(&record);
    for (const auto& [account, records] : projects) {
      if (!directory_) {
        queue_->CountOmittedRecords(*account, OmissionCause::kWriteError, records.size());
        continue;
      }
      for (const FlowLogRecord* const record : records) {
        lines_.last_sequence = TakeSequence(record->time);
        if (lines_.count++ == 0) lines_.first_sequence = lines_.last_sequence;
        formatter_.AppendRecord(lines_.last_sequence, *record, lines_.text);
        if (lines_.text.size() >= directory_->segment_size() / 4 || record == records.back()) WriteLines(*account);
      }
    }
    batch_.records.clear();
  }

  void WriteLines(FlowLogAccount& account) {
    const bool is_written = TryWrite([&](LogDirectory& directory) {
      directory.AppendLines(account.project_id, lines_.first_sequence, lines_.last_sequence, lines_.text);
    });
    if (is_written) {
      record_count_ += lines_.count;
    } else {
      queue_->CountOmittedRecords(account, OmissionCause::kWriteError, lines_.count);
    }
    lines_.text.clear();
    lines_.count = 0;
  }

  // Returns whether it must be called again.
  bool WriteOmissions(bool is_last_pass) {
    const Instant now = BootClock::now();
    if (now < next_omission_time_ && !is_last_pass) return true;
    bool is_active = queue_->DeactivateIdleAccounts(now);
    for (FlowLogAccount* const account : queue_->ListAccounts()) {
      for (size_t cause = 0; cause < kOmissionCauseNames.size(); ++cause) {
        const uint64_t count = account->CountPendingOmissions(cause);
        if (count == 0) continue;
        is_active = true;
        TryWrite([&](LogDirectory& directory) {
          const WallTime time = WallClock::now();
          const uint64_t sequence = TakeSequence(time);
          std::string line;
          formatter_.AppendOmission(sequence, time, account->project_id, static_cast<OmissionCause>(cause), count,
                                    line);
          directory.AppendLines(account->project_id, sequence, sequence, line);
          account->reported_counts[cause] += count;
        });
      }
    }
    if (is_active) next_omission_time_ = now + kOmissionInterval;
    return is_active;
  }

  uint64_t GetOwnValue(const google::protobuf::Map<std::string, uint64_t>& values_by_host) const {
    const auto found = values_by_host.find(options_.host_id);
    return found != values_by_host.end() ? found->second : 0;
  }

  // A scan follows every edit, so only a query for an edit's records, or a scan that waits for the rate limit, counts.
  bool HasPendingCuts(const proto::FlowQuery& query) const {
    const Instant now = BootClock::now();
    return std::ranges::any_of(queue_->ListAccounts(), [&](const FlowLogAccount* account) {
      return (query.project_id().empty() || account->project_id == query.project_id()) && account->scan_count > 0 &&
             (query.epoch() != 0 || queue_->ShouldDefer(now - kDeferralMargin, *account));
    });
  }

  bool HasSearches() const {
    const std::lock_guard lock(mutex_);
    return !searches_.empty();
  }

  // Returns false if none was ready.
  bool RunSearch() {
    std::unique_lock lock(mutex_);
    const auto is_ready = [&](const Search& each) {
      return each.query.epoch() == 0 || BootClock::now() >= each.wait_deadline || !HasPendingCuts(each.query);
    };
    // One project's searches must not keep another's waiting.
    auto next = std::ranges::find_if(searches_, [&](const Search& each) {
      return each.query.project_id() != searched_project_id_ && is_ready(each);
    });
    if (next == searches_.end()) next = std::ranges::find_if(searches_, is_ready);
    if (next == searches_.end()) return false;
    std::list<Search> taken;
    taken.splice(taken.end(), searches_, next);
    lock.unlock();
    const proto::FlowQuery& query = taken.front().query;
    searched_project_id_ = query.project_id();
    const bool has_pending_cuts = HasPendingCuts(query);
    // A scan that has just ended may have queued its last records.
    queue_->ExchangeBatch(batch_);
    WriteRecords();
    proto::FlowAnswer answer;
    try {
      const LogDirectory& directory = OpenDirectory();
      answer = SearchFiles(directory, query, GetOwnValue(query.cursors()), BootClock::now() + kSearchTime,
                           GetOwnValue(query.end_sequences()));
    } catch (const std::invalid_argument& error) {
      answer.set_error(error.what());
    } catch (const std::system_error& error) {
      // Without the path, which names a project.
      answer.set_error("it cannot read its flow log: " + error.code().message());
    }
    answer.set_has_pending_cuts(has_pending_cuts);
    answer.set_pending_omitted_count(CountPendingOmissions(query.project_id()));
    lock.lock();
    if (!is_stopping_) taken.front().handle(std::move(answer));
    return true;
  }

  const Options options_;
  const std::shared_ptr<datapath::FlowLogQueue> queue_;
  const LineFormatter formatter_;
  std::optional<LogDirectory> directory_;
  datapath::FlowLogBatch batch_;
  Lines lines_;
  uint64_t last_sequence_ = 0;
  Instant next_omission_time_{};
  std::string searched_project_id_;

  // Other threads use the rest.
  std::atomic<uint64_t> record_count_ = 0;
  std::atomic<Instant> progress_time_ = Instant::max();  // When the current use of the disk began.
  std::atomic<bool> is_stopping_ = false;
  mutable std::mutex mutex_;
  std::list<Search> searches_;
  std::string write_error_;
};

LogWriter::LogWriter(const Options& options, std::shared_ptr<datapath::FlowLogQueue> queue)
    : thread_(std::make_shared<Thread>(options, std::move(queue))) {
  std::promise<void> exit;
  exit_ = exit.get_future();
  std::thread([thread = thread_, exit = std::move(exit)]() mutable {
    thread->Run();
    exit.set_value();
  }).detach();
}

LogWriter::~LogWriter() {
  thread_->Stop();
  exit_.wait_for(kExitTimeout);
}

void LogWriter::StartSearch(proto::FlowQuery query, AnswerHandler handle) {
  Thread::Search search{std::move(query), std::move(handle)};
  const std::string_view refusal = thread_->AddSearch(search);
  if (refusal.empty()) return;
  proto::FlowAnswer answer;
  answer.set_error(std::string(refusal));
  answer.set_pending_omitted_count(thread_->CountPendingOmissions(search.query.project_id()));
  search.handle(std::move(answer));
}

std::string LogWriter::DescribeProblem() const { return thread_->DescribeProblem(); }

void LogWriter::WriteMetrics(MetricsWriter& writer) const { thread_->WriteMetrics(writer); }

}  // namespace epochwall::flow_log
