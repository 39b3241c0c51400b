// What the active controller knows of, and asks of, the switches: their status, enforcement of an epoch, and
// operators' queries. Obtained from Replicator::hosts(). Each callback is called once, possibly inside the call.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "protocol/replication/relay_links.h"
#include "protocol/replication/replica.h"

namespace epochwall::replication {

struct HostStatus {
  Epoch applied_epoch = 0;  // Never above the committed epoch.
  bool is_reachable = false;
  uint64_t connection_count = 0;
  std::string relay_name;  // The last relay that reported it.
  Instant report_time = Instant::min();
  uint32_t max_cluster_version = 0;
  uint32_t applied_cluster_version = 0;  // As in SwitchReport.
};

struct Enforcement {
  size_t host_count = 0;
  std::vector<std::string> pending_hosts;  // Sorted. The affected hosts that have not reported the epoch.
  // Once the deadline has passed: those of `pending_hosts` that are not merely preloading a scope of the epoch.
  std::vector<std::string> fenced_hosts;
};

// The hosts that hold `tenant` if it is set, or else `host_ids` if there are any, or else all.
struct QueryTargets {
  std::optional<TenantId> tenant;
  std::vector<std::string> host_ids;
};

struct QueryOptions {
  // A query or its answer is lost when a switch or leaf changes relay, so it is sent again to the pending hosts.
  bool is_repeatable = true;
  bool awaits_unreachable_hosts = false;
  bool is_fenced = false;  // See RoutedQuery.fencing_epoch.
};

struct QueryResult {
  std::map<std::string, std::string> answers;  // By host_id.
  std::vector<std::string> unanswered_hosts;   // Sorted.
};

class HostDirectory {
 public:
  // These get nothing if the controller is not active or stops being so, or if the epoch is not committed.
  using EnforcementCallback = std::function<void(std::optional<Enforcement>)>;
  using QueryCallback = std::function<void(std::optional<QueryResult>)>;

  HostDirectory(const Replica& replica, RelayLinks& links, FragmentSender& sender)
      : replica_(replica), links_(links), sender_(sender) {}

  HostStatus GetStatus(Instant now, const std::string& host_id) const;
  // Hosts whose PortReport has changed, or that have reported after being unreachable, since they were last returned.
  std::vector<std::string> TakePortChanges(size_t max_count);
  // The host must have reported in this active period.
  const proto::SwitchReport& GetReport(const std::string& host_id) const { return reports_.at(host_id).report; }
  uint64_t activation_count() const { return activation_count_; }
  Epoch GetLastRemovalEpoch(HostNumber host) const { return replica_.GetPolicy().GetLastRemovalEpoch(host); }
  // With `waits`, calls back once every pending host is fenced, or after a timeout if one is still preloading.
  // An epoch that has left the recent log counts as affecting every host.
  void CheckEnforcement(Instant now, Epoch epoch, bool waits, EnforcementCallback callback);
  // The same for `epoch` and every earlier change of `scopes`. A write that repeats another affects no host itself.
  void CheckEnforcementThrough(Instant now, Epoch epoch, const std::vector<ScopeId>& scopes, bool waits,
                               const EnforcementCallback& callback);
  // A client that has waited will probably wait for its next write too.
  void ExpectWait(Instant now, TenantId caller);
  // `epoch` is not in etcd yet. If `caller` will probably wait for it, the relays ask for reports along with its
  // record, two round trips before CheckEnforcement could.
  void HandleWrite(Instant now, TenantId caller, Epoch epoch, bool asks_to_wait);
  // Calls back once every reachable target has answered, or after `timeout`.
  void SendQuery(Instant now, QueryTargets targets, std::string payload, Duration timeout, QueryCallback callback,
                 QueryOptions options = {});

 private:
  friend class Replicator;

  struct Report {
    proto::SwitchReport report;
    std::string relay_name;
    Instant received_at;
    uint32_t previous_process_nonce = 0;
    Instant answered_at = Instant::min();
  };
  struct Waiter {
    Epoch epoch = 0;
    size_t host_count = 0;
    std::set<std::string> pending_hosts;
    Instant fence_time;
    Instant deadline;
    EnforcementCallback callback;
    size_t deleted_host_count = 0;  // They have no ID, but their switches may have a lease until `fence_time`.
  };
  struct Query {
    QueryResult result;
    std::set<std::string> pending_hosts;
    Instant deadline;
    QueryCallback callback;
    QueryOptions options;
    proto::ControlMessage message;
    Instant send_time;
    int send_count = 0;
  };

  void SetActive(bool is_active);
  void HandleCommit(Instant now, Epoch epoch);
  void HandleReports(Instant now, const std::string& relay_name, const proto::ControlMessage& message);
  void HandleAnswer(Instant now, proto::RoutedQuery& answer);
  // Calls back the waiters and queries that are complete, and returns the next deadline.
  Instant Poll(Instant now);

  bool IsWatchPrepared(Epoch epoch) const { return prepared_epochs_.contains(epoch); }
  bool IsReachable(Instant now, const std::string& host_id) const;
  bool IsEnforced(const proto::SwitchReport& report, Epoch epoch) const;
  // Whether the host has yet to load a scope that `epoch` has changed. It has no verdicts for that, so no lease ends
  // them.
  bool IsPreloading(const proto::SwitchReport& report, Epoch epoch) const;
  // Adds the epochs before `epoch` whose enforcement implies that of all earlier changes of `scope`.
  void AddEarlierEpochs(ScopeId scope, Epoch epoch, std::set<Epoch>& epochs) const;
  Instant GetFenceTime(Epoch epoch) const;
  Instant GetHostFenceTime(const Waiter& waiter, const std::string& host_id) const;
  // A lower bound, unless another report arrives. At most `now` once the wait is over.
  Instant GetFinishTime(Instant now, const Waiter& waiter) const;
  Enforcement GetEnforcement(Instant now, const Waiter& waiter) const;
  bool IsOutdated(Instant now, const proto::HostReport& host) const;
  std::set<std::string> GetHostIds(const std::vector<HostNumber>& hosts) const;
  Instant FinishWaiters(Instant now);
  Instant FinishQueries(Instant now);
  void BroadcastQuery(Instant now, Query& query);
  static Instant GetResendTime(const Query& query);

  const Replica& replica_;
  RelayLinks& links_;
  FragmentSender& sender_;
  bool is_active_ = false;
  Epoch committed_epoch_ = 0;
  Epoch fenced_epoch_ = 0;
  std::deque<std::pair<Epoch, Instant>> fence_times_;  // Of the commits after fenced_epoch_.
  absl::flat_hash_map<std::string, Report> reports_;
  std::set<std::string> hosts_with_port_changes_;
  uint64_t activation_count_ = 0;
  std::set<std::string> preloading_hosts_;  // Their reports have pending_scopes.
  std::vector<Waiter> waiters_;
  std::set<Epoch> prepared_epochs_;
  absl::flat_hash_map<TenantId, Instant> wait_times_;  // Of the callers that have not written since.
  std::map<uint64_t, Query> queries_;
  uint64_t last_request_id_ = 0;
};

}  // namespace epochwall::replication
