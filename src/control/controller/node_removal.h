// DELETE /v1/control-plane/NAME, and this controller's watch for its own removal. See control/etcd/removed_nodes.h.
#pragma once

#include <set>

#include "common/daemon.h"
#include "common/http_server.h"
#include "control/controller/etcd_store.h"
#include "control/controller/request_router.h"

namespace epochwall::controller {

bool IsRemovalRequest(const HttpRequest& request);

class NodeRemoval {
 public:
  // Stops the daemon's loop once this controller has been removed.
  NodeRemoval(Daemon& daemon, EtcdStore& store, const RequestRouter& router);

  // The caller must be the operator.
  void Serve(const HttpRequest& request, HttpServer::Responder respond);

  // For news from elsewhere than etcd, which refuses a revoked certificate.
  void HandleOwnRemoval();
  void WriteMetrics(MetricsWriter& writer) const;

  bool is_removed() const { return is_removed_; }
  // As of the latest check.
  const std::set<std::string>& removed_names() const { return removed_names_; }

 private:
  // One request, and what its steps have read from etcd.
  struct Removal;
  using SharedRemoval = std::shared_ptr<Removal>;

  // Calls the removal's member and then `next` with the response, or answers 503.
  template <typename Request, typename Response, typename Callback>
  void CallMember(const SharedRemoval& removal, etcd::Method<Request, Response> method, const Request& request,
                  const Callback& next);
  void FetchState(const SharedRemoval& removal);
  // Returns why the cluster cannot do without the node, or an empty string.
  std::string DescribeObstacle(const Removal& removal) const;
  void RemoveNode(const SharedRemoval& removal);
  void RemoveDuringSpaceAlarm(const SharedRemoval& removal, const etcd::rpc::AlarmResponse& alarms);
  void RemoveMember(const SharedRemoval& removal, uint64_t member_id);
  void CheckOwnRemoval();

  Daemon& daemon_;
  EtcdStore& store_;
  const RequestRouter& router_;
  Timer timer_;
  std::set<std::string> removed_names_;
  bool is_removed_ = false;
};

}  // namespace epochwall::controller
