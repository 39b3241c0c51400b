// The sequencer's store in etcd.
//
// Writes go to the leader. etcd silently drops a proposal that was on its way to a failed leader and reports that only
// after several seconds, so a call that is slow is also sent to the next member, and so on; the first answer counts.
// Meanwhile the members are polled often, and a new leader gets every outstanding write at once.
// That is safe because reads may be stale and every write is a compare-and-swap or idempotent.
//
// Reads go first to the member on this machine, so that they do not compete with commits for the leader's network link.
// A member whose copy is damaged is passed over.
#pragma once

#include <deque>

#include "common/metrics.h"
#include "control/controller/hedge_delay.h"
#include "control/controller/slow_commit_detector.h"
#include "control/etcd/client.h"
#include "control/sequencer/log_store.h"

namespace epochwall::controller {

class EtcdStore final : public sequencer::LogStore {
 public:
  using MemberStatuses = std::vector<std::optional<etcd::rpc::StatusResponse>>;

  // `after_callback` runs after each callback.
  EtcdStore(EventLoop& loop, const proto::NodeConfig& config, std::function<void()> after_callback = {});

  void Write(const sequencer::StoreWrite& write, WriteCallback callback) override;
  void Read(const sequencer::KeyRange& range, ReadCallback callback) override;
  void AvoidLastReadMember() override;

  // For a command, which has no takeover deadline and no earlier writes that show whether commits are slow. Frequent
  // attempts would each end before a slow etcd answers, and slow it further.
  void LimitWriteAttemptRate();

  void WriteMetrics(MetricsWriter& writer) const;
  // By index in the configuration; empty for a member that did not answer its last poll.
  const MemberStatuses& member_statuses() const { return member_statuses_; }
  // Asks every member now. member_statuses() is up to a second old, so it may describe a disk that is wiped since.
  void FetchMemberStatuses(std::function<void(const MemberStatuses&)> callback);
  // Polls the members often for a moment, because the leader may change.
  void StartLeaderSearch();
  etcd::Client& client() { return client_; }
  // Absent unless exactly one member has this node's IP address.
  std::optional<int> local_member_index() const { return local_member_index_; }

 private:
  template <typename Result>
  class HedgedCall;
  // Called with nothing if the attempt failed.
  template <typename Result>
  using AttemptCallback = std::function<void(std::optional<Result>)>;

  // Starts with the preferred one.
  std::vector<int> ListMemberIndexes() const;
  void AttemptWrite(int member_index, const std::shared_ptr<const etcd::rpc::TxnRequest>& request,
                    const AttemptCallback<sequencer::StoreWriteResult>& callback);
  void ProposeWrite(int member_index, const std::shared_ptr<const etcd::rpc::TxnRequest>& request,
                    const AttemptCallback<sequencer::StoreWriteResult>& callback);
  void AttemptBarrier(int member_index, sequencer::StoreWriteResult::Status status,
                      const AttemptCallback<sequencer::StoreWriteResult>& callback);
  void PollMemberStatus(int index);
  void NoteLeader(int index, uint64_t term);

  EventLoop& loop_;
  std::string controller_name_;
  std::function<void()> after_callback_;
  etcd::Client client_;
  std::optional<int> local_member_index_;
  int preferred_member_index_ = 0;
  int64_t last_revision_ = 0;  // Of the latest result.
  int last_read_member_index_ = 0;
  std::vector<Instant> avoidance_ends_;  // By member. Until then, reads try it last.
  SlowCommitDetector slow_commits_;
  HedgeDelay hedge_delay_;
  bool is_attempt_rate_limited_ = false;
  bool may_have_space_alarm_ = false;
  Duration write_timeout_;
  MemberStatuses member_statuses_;
  uint64_t repeated_attempt_count_ = 0;
  int outstanding_read_count_ = 0;
  int64_t last_read_byte_count_ = 0;
  std::deque<Timer> status_timers_;
  std::vector<bool> has_outstanding_poll_;  // By member.
  Instant leader_search_end_ = Instant::min();
  uint64_t leader_term_ = 0;
  std::vector<std::weak_ptr<HedgedCall<sequencer::StoreWriteResult>>> writes_;  // Oldest first.
};

}  // namespace epochwall::controller
