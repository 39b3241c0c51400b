// Tells the API which hosts and relays the cluster has. Every call is idempotent, and is retried across the
// controllers until the deadline.
#pragma once

#include <boost/json/value.hpp>
#include <functional>
#include <string>

#include "cli/cluster/cluster_directory.h"
#include "common/event_loop.h"
#include "common/http_message.h"
#include "common/tls_context.h"
#include "protocol/policy/cluster_version.h"

namespace epochwall::cluster {

class RegistrationClient {
 public:
  RegistrationClient(const ClusterDirectory& operator_directory, Instant deadline);

  // Adds those of `switches` that the API lacks, and gives the others the labels that have changed in the directory.
  // Returns false if the cluster version is too low for a gateway or a label, which is then left out.
  bool RegisterHosts(const NodeList& switches);
  // The same, once the switches run, which may raise the version.
  void RegisterHostsAfterUpgrade(const NodeList& switches);
  // Adds those of `nodes` that the API lacks. A silent relay is left out: it would only enlarge the majority.
  void RegisterRelays(const NodeList& nodes);
  // Makes the relays and controllers refuse the certificates of removed nodes. Returns false, and does nothing,
  // during an upgrade.
  bool RegisterRemovedNodes();
  // `switches` already have the new `labels`. Does nothing for a host that is not registered yet.
  void LabelHosts(const NodeList& switches, const boost::json::object& labels);
  // Waits until the controller has heard from each of `switches`, which takes a moment after they are healthy.
  void WaitForHostReports(const NodeList& switches);
  // Waits until a controller finds that every etcd member votes. Only a member's own machine can ask it directly.
  void WaitForEtcdVotes();
  // Throws if ports are bound to a silent host that the directory does not list.
  void CheckForStrandedPorts();
  // Throws if a running controller has missed an earlier addition or removal of a controller or etcd member. It could
  // otherwise be left with no member or peer that it knows.
  void RequireCurrentControllers(const std::string& ignored_name = "");
  // Those that run with other lists of the etcd members and controllers than the directory has.
  NodeList ListOutdatedLocalControllers();
  // Throws while the cluster version is the previous release's. `subject` starts the message.
  void RequireFinishedUpgrade(const std::string& subject);
  // `node` is not a leaf or a simulated host.
  void UnregisterNode(const Node& node);

 private:
  struct ApiVersions {
    bool has_configured_labels() const { return max_cluster_version > policy::kClusterVersion4; }

    uint32_t cluster_version = 0;
    uint32_t max_cluster_version = 0;  // The active controller's.
  };

  ApiVersions FetchVersions();
  // Null if `controller` does not answer.
  boost::json::value FetchHealth(const Node& controller);
  void PostHosts(const boost::json::array& hosts);
  void UpdateHost(const std::string& host_id, const boost::json::object& fields);
  void UnregisterRemovedHosts(const boost::json::array& hosts);
  bool HasBoundPorts(const std::string& host_id);
  void UnbindPorts(const std::string& host_id);
  // Returns the first response whose status is below 500.
  HttpResponse Send(const std::string& method, const std::string& target, const boost::json::value& body = nullptr,
                    HttpHeaders headers = {});
  boost::json::array FetchList(const std::string& target, const std::string& field);
  boost::json::array FetchHostsAndGateways();
  // Applies `update` to the current set, again after each concurrent change, and returns the result. `update` returns
  // whether to write it.
  boost::json::array UpdateRelays(const std::function<bool(boost::json::array&)>& update);

  const ClusterDirectory& directory_;
  Instant deadline_;
  EventLoop loop_;
  TlsContext tls_;
};

}  // namespace epochwall::cluster
