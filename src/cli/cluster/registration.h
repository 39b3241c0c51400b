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

namespace epochwall::cluster {

class RegistrationClient {
 public:
  RegistrationClient(const ClusterDirectory& operator_directory, Instant deadline);

  // These add those of the given nodes that the API lacks. A silent relay is left out: it would only enlarge the
  // majority.
  void RegisterHosts(const NodeList& switches);
  void RegisterRelays(const NodeList& nodes);
  // Makes the relays and controllers refuse the certificates of removed nodes. Returns false, and does nothing,
  // during an upgrade.
  bool RegisterRemovedNodes();
  // Does nothing for a host that is not registered yet.
  void UpdateHost(const std::string& host_id, const boost::json::object& fields);
  // Waits until the controller has heard from each of `switches`, which takes a moment after they are healthy.
  void WaitForHostReports(const NodeList& switches);
  // Waits until a controller finds that every etcd member votes. Only a member's own machine can ask it directly.
  void WaitForEtcdVotes();
  // Throws if ports are bound to a silent host that the directory does not list.
  void CheckForStrandedPorts();
  // Throws if a running controller has missed an earlier addition or removal of a controller or etcd member. It could
  // otherwise be left with no member or peer that it knows.
  void RequireCurrentControllers(const std::string& ignored_name = "");
  // Throws while the cluster version is the previous release's. `subject` starts the message.
  void RequireFinishedUpgrade(const std::string& subject);
  // `node` is not a leaf or a simulated host.
  void UnregisterNode(const Node& node);

 private:
  void UnregisterRemovedHosts();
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
