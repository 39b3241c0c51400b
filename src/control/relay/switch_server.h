// The relay's end of the links from switches: subscriptions, lease grants, reports, placements and queries.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "absl/container/node_hash_map.h"
#include "control/relay/commit_notifier.h"
#include "control/relay/controller_monitor.h"
#include "control/relay/fan_out.h"
#include "control/relay/port_edit_deferrer.h"
#include "control/relay/quorum_lease_finder.h"
#include "protocol/replication/query_routes.h"

namespace epochwall::relay {

class SwitchServer {
 public:
  SwitchServer(replication::Replica& replica, const QuorumLeaseFinder& quorum_leases,
               const ControllerMonitor& controller_monitor, LeafTransport& transport,
               replication::FragmentSender& sender);

  void AddSwitch(replication::LinkId link, std::string certificate_name, const proto::Hello& hello);
  void AddHedge(Instant now, replication::LinkId link, const std::string& certificate_name);
  // Also removes a hedge, or the link on which queries came.
  void RemoveSwitch(replication::LinkId link);
  // Returns why the switch is refused, or an empty string.
  std::string HandleMessage(Instant now, replication::LinkId link, proto::ControlMessage& message);
  void HandleRecord(Instant now, const proto::LogRecord& record, const policy::CommitResult& result);
  // The replica has loaded a snapshot.
  void ReindexHosts(Instant now);
  // Call at the start of each Poll, which was due `delay` ago.
  void AddTurnDelay(Duration delay) { fan_out_.AddTurnDelay(delay); }
  // Sends a bounded number of updates and grants, and returns when to call again.
  Instant SendUpdates(Instant now);
  // Sends the start epochs and committed epochs that switches wait for.
  void SendAwaitedEpochs(Instant now);
  // The lease that a switch would get now.
  std::optional<lease::Grant> FindGrant(Instant now) const;
  // Whether a switch waits for the quorum lease of a round that has yet to start.
  bool NeedsRound() const { return needed_round_number_ > quorum_leases_.round_count(); }

  // From a controller.
  void set_placement_nonce(uint64_t nonce) { placement_nonce_ = nonce; }
  void HandleEpochWatch(Instant now, const proto::EpochWatch& watch);
  void HandleQuery(Instant now, replication::LinkId controller_link, proto::RoutedQuery& query);
  // Adds the latest report of each switch that has sent one since `since`.
  void AddReportsSince(Instant since, proto::ControlMessage& message) const;
  // The same, since the previous call.
  void AddNewReports(proto::ControlMessage& message);
  // Sets `unmatched_switch` for as long as the replica lacks that position, even if the switch has left.
  void AddUnmatchedSwitch(proto::ControlMessage& message);
  // Placement requests, and the reports that a controller is waiting for.
  proto::ControlMessage TakeControllerMessage() { return std::exchange(controller_message_, {}); }

  FanOut& fan_out() { return fan_out_; }
  void WriteMetrics(MetricsWriter& writer) const;

 private:
  struct Session {
    bool has_new_report = false;
    bool is_verified = false;  // The replica's history includes `position`.
    std::unique_ptr<proto::Subscription> waiting_subscription;
    proto::HostReport report;  // Has a host_id once subscribed.
    Instant reported_at = Instant::min();
    replication::RateLimiter placement_limiter{10ms, 20};  // A switch repeats a request every 100 ms.
    std::string certificate_name;
    replication::Position position;
  };
  struct StartRequest {
    uint64_t round_number = 0;   // The first round that started after the request arrived.
    std::optional<Epoch> epoch;  // Set while the replica has yet to reach it.
  };

  std::string HandleSubscription(Session& session, proto::Subscription& subscription);
  std::string StartStream(Instant now, replication::LinkId link, Session& session);
  void NoteUnmatchedSwitch(const Session& session);
  void ForgetMatchedSwitch();
  void HandleReport(Instant now, replication::LinkId link, Session& session, const proto::SwitchReport& report);
  // Returns GrantMessage::shared_bytes.
  std::string SerializeGrant(Instant now) const;
  void GrantLease(Instant now, replication::LinkId link, const proto::LeaseRequest& request);
  void ForwardPlacementRequest(Instant now, Session& session, const proto::RoutedPlacementRequest& routed);
  void ForwardAnswer(const Session& session, proto::RoutedQuery& answer);

  const replication::Replica& replica_;
  const QuorumLeaseFinder& quorum_leases_;
  const ControllerMonitor& controller_monitor_;
  LeafTransport& transport_;
  replication::FragmentSender& sender_;
  FanOut fan_out_;
  FanOut hedges_;
  PortEditDeferrer deferrer_;
  Instant next_overload_notice_ = Instant::min();
  absl::node_hash_map<replication::LinkId, Session> sessions_;
  std::vector<replication::LinkId> links_with_new_reports_;
  proto::ControlMessage controller_message_;
  std::optional<proto::SwitchPosition> unmatched_switch_;
  CommitNotifier commit_notifier_{replica_};
  std::map<replication::LinkId, StartRequest> start_requests_;
  uint64_t needed_round_number_ = 0;
  uint64_t placement_nonce_ = 0;
  replication::QueryRoutes query_routes_;
  uint64_t overload_notice_count_ = 0;
  uint64_t granted_count_ = 0;
  uint64_t ungranted_count_ = 0;
};

}  // namespace epochwall::relay
