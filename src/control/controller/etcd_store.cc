#include "control/controller/etcd_store.h"

#include <algorithm>
#include <numeric>

#include "common/ip_address.h"
#include "control/etcd/removed_nodes.h"
#include "control/etcd/restore_lock.h"
#include "protocol/replication/compression.h"
#include "protocol/replication/head_encoding.h"

namespace epochwall::controller {
namespace {

namespace rpc = etcd::rpc;
using sequencer::StoreReadResult;
using sequencer::StoreWriteResult;

constexpr Duration kStatusInterval = 1s;
constexpr Duration kDownStatusInterval = 50ms;
constexpr Duration kSearchStatusInterval = 8ms;
constexpr Duration kLeaderSearchDuration = 100ms;
constexpr Duration kWriteTimeout = 5s;
constexpr Duration kReadTimeout = 10s;
// Well above a commit's p99.
constexpr Duration kHedgeDelay = 50ms;
constexpr Duration kHedgeDelayPerByte = 60ns;
constexpr int kMaxWriteAttemptCount = 18;
// A barrier is rare and cheap, and a takeover waits for it.
constexpr Duration kBarrierHedgeDelay = 15ms;
constexpr int kMaxBarrierAttemptCount = 60;
// See LimitWriteAttemptRate.
constexpr Duration kLimitedHedgeDelay = 1s;
constexpr Duration kLimitedWriteTimeout = 10s;
// Longer than loading the largest store takes.
constexpr Duration kAvoidanceDuration = 2min;

void SetHeadRange(rpc::RangeRequest& request) {
  request.set_key(sequencer::kHeadKey);
  request.set_serializable(true);
}

std::string GetHeadValue(const rpc::RangeResponse& response) {
  return response.kvs().empty() ? "" : response.kvs(0).value();
}

// Either branch ends by reading the head, unless it ends by writing it.
rpc::TxnRequest BuildTransaction(const sequencer::StoreWrite& write, const std::string& controller_name) {
  rpc::TxnRequest request;
  *request.add_compare() = etcd::MakeRestoreLockCompare(write.restore_lock_revision);
  if (write.expected_head) {
    rpc::Compare& compare = *request.add_compare();
    compare.set_key(sequencer::kHeadKey);
    if (write.expected_head->empty()) {
      compare.set_version(0);
    } else {
      compare.set_target(rpc::Compare::VALUE);
      compare.set_value(*write.expected_head);
    }
  }
  if (write.is_takeover) *request.add_compare() = etcd::MakeNotRemovedCompare(controller_name);
  for (const sequencer::KeyRange& range : write.deletions) {
    rpc::DeleteRangeRequest& deletion = *request.add_success()->mutable_request_delete_range();
    deletion.set_key(range.begin);
    deletion.set_range_end(range.end);
  }
  for (const sequencer::KeyValue& value : write.puts) {
    rpc::PutRequest& put = *request.add_success()->mutable_request_put();
    put.set_key(value.key);
    put.set_value(value.value);
  }
  if (write.puts.empty() || write.puts.back().key != sequencer::kHeadKey) {
    SetHeadRange(*request.add_success()->mutable_request_range());
  }
  SetHeadRange(*request.add_failure()->mutable_request_range());
  return request;
}

void CompressPuts(rpc::TxnRequest& request) {
  for (rpc::RequestOp& operation : *request.mutable_success()) {
    if (!operation.has_request_put() || operation.request_put().key() == sequencer::kHeadKey) continue;
    replication::CompressValue(*operation.mutable_request_put()->mutable_value());
  }
}

void DecompressRanges(rpc::TxnResponse& response) {
  for (rpc::ResponseOp& operation : *response.mutable_responses()) {
    for (rpc::KeyValue& value : *operation.mutable_response_range()->mutable_kvs())
      replication::DecompressValue(*value.mutable_value());
  }
}

std::string GetResultingHead(const rpc::TxnRequest& request, const rpc::TxnResponse& response) {
  const rpc::RequestOp& last_operation = *request.success().rbegin();
  return response.succeeded() && last_operation.has_request_put()
             ? last_operation.request_put().value()
             : GetHeadValue(response.responses().rbegin()->response_range());
}

// Whether a comparison of BuildTransaction has failed, but not that of the head.
bool HasLockConflict(const rpc::TxnRequest& request, const rpc::TxnResponse& response) {
  return !response.succeeded() &&
         (request.compare_size() == 1 || request.compare(1).value() == GetResultingHead(request, response));
}

StoreReadResult ParseReadResponse(rpc::TxnResponse& response) {
  StoreReadResult result{true, GetHeadValue(response.responses(0).response_range()), {}, response.header().raft_term()};
  for (rpc::KeyValue& value : *response.mutable_responses(1)->mutable_response_range()->mutable_kvs()) {
    result.values.push_back({std::move(*value.mutable_key()), std::move(*value.mutable_value())});
  }
  return result;
}

std::optional<int> FindLocalMember(const proto::NodeConfig& config) {
  const auto& members = config.controller().etcd_members();
  const auto is_local = [&](const proto::EtcdMember& member) {
    return member.client_address().starts_with(config.address() + ":");
  };
  if (std::ranges::count_if(members, is_local) != 1) return std::nullopt;
  return std::ranges::find_if(members, is_local) - members.begin();
}

}  // namespace

// Lives as long as one of its attempts is outstanding.
template <typename Result>
class EtcdStore::HedgedCall : public std::enable_shared_from_this<HedgedCall<Result>> {
 public:
  using Attempt = std::function<void(int member_index, const AttemptCallback<Result>&)>;

  HedgedCall(EtcdStore& store, std::vector<int> member_indexes, Duration delay, int max_attempt_count, Attempt attempt,
             std::function<void(Instant, Result)> callback)
      : store_(store),
        member_indexes_(std::move(member_indexes)),
        initial_preferred_index_(store.preferred_member_index_),
        delay_(delay),
        max_attempt_count_(max_attempt_count),
        attempt_(std::move(attempt)),
        callback_(std::move(callback)),
        timer_(store.loop_) {}

  void StartAttempt() {
    if (attempt_count_ > 0) {
      ++store_.repeated_attempt_count_;
      if constexpr (std::is_same_v<Result, StoreWriteResult>) store_.StartLeaderSearch();
    }
    SendAttempt(member_indexes_[attempt_count_++ % member_indexes_.size()]);
  }

  void SendAttempt(int member_index) {
    if (!callback_) return;
    ++outstanding_count_;
    attempt_(member_index, [self = this->shared_from_this(), member_index,
                            start_time = BootClock::now()](std::optional<Result> result) {
      if (result) self->NoteAnswer(start_time);
      self->FinishAttempt(member_index, std::move(result));
    });
    timer_.StartAfter(delay_, [this] { attempt_count_ < max_attempt_count_ ? StartAttempt() : HandleLastDelay(); });
  }

 private:
  // A slow read is still useful. A dropped write never answers, so its caller should start again.
  void HandleLastDelay() {
    if constexpr (std::is_same_v<Result, StoreWriteResult>) Finish(std::move(damaged_result_));
  }

  void NoteAnswer(Instant start_time) {
    if (std::is_same_v<Result, StoreWriteResult> && !std::exchange(has_answer_, true)) {
      store_.slow_commits_.NoteAnswer(BootClock::now(), start_time);
      store_.hedge_delay_.NoteAnswer(BootClock::now(), start_time);
    }
  }

  void FinishAttempt(int member_index, std::optional<Result> result) {
    --outstanding_count_;
    if (!callback_) return;
    if (result && replication::IsHeadDamaged(result->head)) damaged_result_ = *std::exchange(result, std::nullopt);
    if (result) {
      if (member_index != member_indexes_.front() && member_index != initial_preferred_index_) {
        store_.preferred_member_index_ = member_index;
      }
      Finish(std::move(*result));
    } else if (attempt_count_ < store_.client_.members().size()) {
      StartAttempt();
    } else if (outstanding_count_ == 0) {
      Finish(std::move(damaged_result_));
    }
  }

  void Finish(Result result) {
    timer_.Cancel();
    std::exchange(callback_, nullptr)(BootClock::now(), std::move(result));
    if (store_.after_callback_) store_.after_callback_();
  }

  EtcdStore& store_;
  std::vector<int> member_indexes_;  // In the order of the attempts.
  int initial_preferred_index_;
  Duration delay_;
  int max_attempt_count_;
  Attempt attempt_;
  std::function<void(Instant, Result)> callback_;
  Timer timer_;
  int attempt_count_ = 0;
  int outstanding_count_ = 0;
  bool has_answer_ = false;
  Result damaged_result_;  // If no member has an intact head, the caller reports the damage or replaces the head.
};

EtcdStore::EtcdStore(EventLoop& loop, const proto::NodeConfig& config, std::function<void()> after_callback)
    : loop_(loop),
      controller_name_(config.name()),
      after_callback_(std::move(after_callback)),
      client_(loop, config.controller().etcd_members(), config.tls(),
              Endpoint::ParseField("address", config.address() + ":1").address),
      local_member_index_(FindLocalMember(config)),
      avoidance_ends_(client_.members().size(), Instant::min()),
      write_timeout_(kWriteTimeout),
      member_statuses_(client_.members().size()),
      has_outstanding_poll_(client_.members().size()) {
  for (int index = 0; index < client_.members().size(); ++index) {
    status_timers_.emplace_back(loop);
    PollMemberStatus(index);
  }
}

std::vector<int> EtcdStore::ListMemberIndexes() const {
  std::vector<int> indexes(client_.members().size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::rotate(indexes, indexes.begin() + preferred_member_index_);
  return indexes;
}

void EtcdStore::Write(const sequencer::StoreWrite& write, WriteCallback callback) {
  const bool is_barrier = write.puts.empty() && write.deletions.empty();
  auto request = std::make_shared<rpc::TxnRequest>(BuildTransaction(write, controller_name_));
  Duration delay = is_barrier ? kBarrierHedgeDelay
                              : kHedgeDelay + kHedgeDelayPerByte * static_cast<int64_t>(request->ByteSizeLong());
  // On the sequencer's thread, compression would lower the highest edit rate by a tenth.
  client_.Post([request] { CompressPuts(*request); });
  auto attempt = [this, is_barrier, request = std::move(request)](int member_index, const auto& finish) {
    is_barrier ? AttemptBarrier(member_index, StoreWriteResult::Status::kOrdered, finish)
               : AttemptWrite(member_index, request, finish);
  };
  int max_attempt_count = is_barrier ? kMaxBarrierAttemptCount : kMaxWriteAttemptCount;
  // Fewer attempts then take about as long.
  const Duration total_delay = delay * max_attempt_count;
  delay = hedge_delay_.GetDelay(BootClock::now(), delay);
  max_attempt_count = std::max(2, static_cast<int>(total_delay / delay));
  if (is_attempt_rate_limited_) {
    delay = kLimitedHedgeDelay;
    max_attempt_count = kLimitedWriteTimeout / kLimitedHedgeDelay;
  } else if (slow_commits_.IsSlow(BootClock::now())) {
    // The usual attempts would all end before the first answer, and add to etcd's load.
    delay = kWriteTimeout;
    max_attempt_count = 1;
  }
  const auto call = std::make_shared<HedgedCall<StoreWriteResult>>(*this, ListMemberIndexes(), delay, max_attempt_count,
                                                                   std::move(attempt), std::move(callback));
  std::erase_if(writes_, [](const auto& other) { return other.expired(); });
  writes_.push_back(call);
  call->StartAttempt();
}

void EtcdStore::LimitWriteAttemptRate() {
  is_attempt_rate_limited_ = true;
  write_timeout_ = kLimitedWriteTimeout;
}

void EtcdStore::AvoidLastReadMember() {
  avoidance_ends_[last_read_member_index_] = BootClock::now() + kAvoidanceDuration;
}

void EtcdStore::AttemptWrite(int member_index, const std::shared_ptr<const rpc::TxnRequest>& request,
                             const AttemptCallback<StoreWriteResult>& callback) {
  if (!may_have_space_alarm_) return ProposeWrite(member_index, request, callback);
  client_.Call(member_index, etcd::kStatus, {}, write_timeout_,
               [this, member_index, request, callback](const etcd::CallStatus& status, const auto& response) {
                 if (!status.IsOk()) return callback(std::nullopt);
                 may_have_space_alarm_ = etcd::HasSpaceAlarm(response);
                 may_have_space_alarm_ ? AttemptBarrier(member_index, StoreWriteResult::Status::kOutOfSpace, callback)
                                       : ProposeWrite(member_index, request, callback);
               });
}

void EtcdStore::ProposeWrite(int member_index, const std::shared_ptr<const rpc::TxnRequest>& request,
                             const AttemptCallback<StoreWriteResult>& callback) {
  client_.CallShared(
      member_index, etcd::kTxn, request, write_timeout_,
      [this, member_index, request, callback](const etcd::CallStatus& status, const rpc::TxnResponse& response) {
        // etcd also reports this for the write that exceeds the quota, although it applies it.
        if (status.IsOutOfSpace()) {
          may_have_space_alarm_ = true;
          return AttemptBarrier(member_index, StoreWriteResult::Status::kOutOfSpace, callback);
        }
        if (status.IsTooLarge()) return callback(StoreWriteResult{StoreWriteResult::Status::kTooLarge});
        if (!status.IsOk() || response.responses().empty()) return callback(std::nullopt);
        last_revision_ = response.header().revision();
        if (HasLockConflict(*request, response)) return callback(StoreWriteResult{.has_lock_conflict = true});
        callback(StoreWriteResult{StoreWriteResult::Status::kOrdered, GetResultingHead(*request, response),
                                  response.header().raft_term()});
      });
}

// The member answers the barrier once it has applied it, so its own state is then at least that new.
void EtcdStore::AttemptBarrier(int member_index, StoreWriteResult::Status status,
                               const AttemptCallback<StoreWriteResult>& callback) {
  const auto finish = [this, status, callback](const etcd::CallStatus& read_status,
                                               const rpc::RangeResponse& response) {
    if (read_status.IsOk()) last_revision_ = response.header().revision();
    callback(read_status.IsOk()
                 ? std::optional(StoreWriteResult{status, GetHeadValue(response), response.header().raft_term()})
                 : std::nullopt);
  };
  client_.Call(member_index, etcd::kDeleteRange, etcd::MakeBarrierRequest(), write_timeout_,
               [this, member_index, callback, finish](const etcd::CallStatus& deletion_status, const auto&) {
                 if (!deletion_status.IsOk()) return callback(std::nullopt);
                 rpc::RangeRequest read;
                 SetHeadRange(read);
                 client_.Call(member_index, etcd::kRange, read, write_timeout_, finish);
               });
}

void EtcdStore::Read(const sequencer::KeyRange& range, ReadCallback callback) {
  rpc::TxnRequest request;
  SetHeadRange(*request.add_success()->mutable_request_range());
  rpc::RangeRequest& read = *request.add_success()->mutable_request_range();
  read.set_key(range.begin);
  read.set_range_end(range.end);
  read.set_serializable(true);
  std::vector<int> member_indexes = ListMemberIndexes();
  const bool is_local_first =
      local_member_index_ && local_member_index_ != preferred_member_index_ && member_statuses_[*local_member_index_];
  if (is_local_first)
    std::ranges::stable_partition(member_indexes, [&](int index) { return index == local_member_index_; });
  std::ranges::stable_sort(member_indexes, {},
                           [this, now = BootClock::now()](int index) { return std::max(now, avoidance_ends_[index]); });
  // A local member that is cut off answers for ever with its last state.
  auto attempt = [this, request = std::make_shared<const rpc::TxnRequest>(std::move(request)),
                  min_local_revision = is_local_first ? last_revision_ : 0](int member_index, const auto& finish) {
    const int64_t min_revision = member_index == local_member_index_ ? min_local_revision : 0;
    client_.CallShared(
        member_index, etcd::kTxn, request, kReadTimeout,
        [this, finish, member_index, min_revision](const etcd::CallStatus& status, rpc::TxnResponse& response) {
          if (!status.IsOk() || response.responses_size() != 2 || response.header().revision() < min_revision) {
            return finish(std::nullopt);
          }
          last_revision_ = response.header().revision();
          last_read_member_index_ = member_index;
          finish(ParseReadResponse(response));
        },
        DecompressRanges);
  };
  // The reads of a loading controller are slow because they are large, and repeating them only adds to etcd's work.
  const Duration delay = kHedgeDelay + kHedgeDelayPerByte * last_read_byte_count_ * outstanding_read_count_++;
  auto finish = [this, callback = std::move(callback)](Instant now, StoreReadResult result) {
    --outstanding_read_count_;
    last_read_byte_count_ = 0;
    for (const sequencer::KeyValue& value : result.values) last_read_byte_count_ += std::ssize(value.value);
    callback(now, std::move(result));
  };
  std::make_shared<HedgedCall<StoreReadResult>>(*this, std::move(member_indexes), delay, client_.members().size(),
                                                std::move(attempt), std::move(finish))
      ->StartAttempt();
}

void EtcdStore::PollMemberStatus(int index) {
  if (has_outstanding_poll_[index]) return;
  has_outstanding_poll_[index] = true;
  client_.Call(index, etcd::kStatus, {}, kStatusInterval,
               [this, index](const etcd::CallStatus& status, const rpc::StatusResponse& response) {
                 has_outstanding_poll_[index] = false;
                 member_statuses_[index] = status.IsOk() ? std::optional(response) : std::nullopt;
                 if (status.IsOk() && etcd::IsLeader(response)) {
                   may_have_space_alarm_ = etcd::HasSpaceAlarm(response);
                   NoteLeader(index, response.header().raft_term());
                 }
                 const Duration interval =
                     BootClock::now() < leader_search_end_ ? kSearchStatusInterval : kStatusInterval;
                 status_timers_[index].StartAfter(status.IsOk() ? interval : kDownStatusInterval,
                                                  [this, index] { PollMemberStatus(index); });
               });
}

void EtcdStore::StartLeaderSearch() {
  const Instant now = BootClock::now();
  if (now < std::exchange(leader_search_end_, now + kLeaderSearchDuration)) return;
  for (int index = 0; index < client_.members().size(); ++index) PollMemberStatus(index);
}

void EtcdStore::NoteLeader(int index, uint64_t term) {
  preferred_member_index_ = index;
  if (term <= std::exchange(leader_term_, term)) return;
  for (const auto& write : writes_) {
    if (const auto call = write.lock()) call->SendAttempt(index);
  }
}

void EtcdStore::FetchMemberStatuses(std::function<void(const MemberStatuses&)> callback) {
  struct Round {
    MemberStatuses statuses;
    std::function<void(const MemberStatuses&)> callback;
    size_t response_count = 0;
  };
  const auto round = std::make_shared<Round>(Round{MemberStatuses(member_statuses_.size()), std::move(callback)});
  for (int index = 0; index < client_.members().size(); ++index) {
    // A member that is known to be silent must not delay every answer.
    const Duration timeout = member_statuses_[index] ? kStatusInterval : kDownStatusInterval;
    client_.Call(index, etcd::kStatus, {}, timeout,
                 [round, index](const etcd::CallStatus& status, const rpc::StatusResponse& response) {
                   if (status.IsOk()) round->statuses[index] = response;
                   if (++round->response_count == round->statuses.size()) round->callback(round->statuses);
                 });
  }
}

void EtcdStore::WriteMetrics(MetricsWriter& writer) const {
  writer.AddCounter("controller_etcd_repeated_attempts_total", "Slow or failed etcd calls sent to another member",
                    repeated_attempt_count_);
  for (int index = 0; index < client_.members().size(); ++index) {
    writer.AddGauge("controller_etcd_member_up", "1 if the etcd member answers", member_statuses_[index].has_value(),
                    {{"member", client_.members()[index].name()}});
  }
}

}  // namespace epochwall::controller
