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

  bool is_removed() const { return is_removed_; }

 private:
  // Returns why the cluster cannot do without the node `name`, or an empty string.
  std::string DescribeObstacle(const std::string& name, const etcd::rpc::MemberListResponse& list,
                               const EtcdStore::MemberStatuses& statuses,
                               const std::set<std::string>& upgraded_names) const;
  void FetchUpgradedMembers(const std::string& name, const EtcdStore::MemberStatuses& statuses,
                            HttpServer::Responder respond);
  void RemoveNode(const std::string& name, int member_index, const EtcdStore::MemberStatuses& statuses,
                  const std::set<std::string>& upgraded_names, HttpServer::Responder respond);
  void RemoveDuringSpaceAlarm(const std::string& name, int member_index, const etcd::rpc::MemberListResponse& list,
                              const EtcdStore::MemberStatuses& statuses, HttpServer::Responder respond);
  void CheckOwnRemoval();

  Daemon& daemon_;
  EtcdStore& store_;
  const RequestRouter& router_;
  Timer timer_;
  bool is_removed_ = false;
};

}  // namespace epochwall::controller
