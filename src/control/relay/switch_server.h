// The relay's end of the links from switches: subscriptions, lease grants, reports and operators' queries.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "control/relay/fan_out.h"
#include "control/relay/root_finder.h"
#include "protocol/replication/query_routes.h"

namespace epochwall::relay {

class SwitchServer {
 public:
  SwitchServer(replication::Replica& replica, const RootFinder& roots, replication::LinkTransport& transport,
               replication::FragmentSender& sender);

  void AddSwitch(replication::LinkId link, std::string certificate_name, replication::Position position);
  void RemoveSwitch(replication::LinkId link);
  // Returns why the switch is refused, or an empty string.
  std::string HandleMessage(Instant now, replication::LinkId link, proto::ControlMessage& message);

  // From a controller.
  void HandleEpochWatch(Instant now, const proto::EpochWatch& watch);
  void HandleQuery(replication::LinkId controller_link, proto::RoutedQuery& query);
  // Adds the latest report of each switch that has sent one since `since`.
  void AddReportsSince(Instant since, proto::ControlMessage& message) const;
  // The reports that a controller is waiting for.
  proto::ControlMessage TakeWatchedReports() { return std::exchange(watched_reports_, {}); }

  FanOut& fan_out() { return fan_out_; }
  void WriteMetrics(MetricsWriter& writer) const;

 private:
  struct Session {
    std::string certificate_name;
    replication::Position position;
    bool is_verified = false;  // The replica's history includes `position`.
    std::optional<proto::Subscription> waiting_subscription;
    proto::HostReport report;  // Has a host_id once subscribed.
    Instant reported_at = Instant::min();
  };

  std::string HandleSubscription(Session& session, proto::Subscription& subscription);
  std::string StartStream(Instant now, replication::LinkId link, Session& session);
  void HandleReport(Instant now, replication::LinkId link, Session& session, const proto::SwitchReport& report);
  void GrantLease(Instant now, replication::LinkId link, const proto::LeaseRequest& request);
  void ForwardAnswer(const Session& session, proto::RoutedQuery& answer);

  const replication::Replica& replica_;
  const RootFinder& roots_;
  replication::LinkTransport& transport_;
  replication::FragmentSender& sender_;
  FanOut fan_out_;
  std::map<replication::LinkId, Session> sessions_;
  proto::ControlMessage watched_reports_;
  replication::QueryRoutes query_routes_;
  uint64_t granted_count_ = 0;
  uint64_t ungranted_count_ = 0;
};

}  // namespace epochwall::relay
