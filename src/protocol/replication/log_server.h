// Answers the log requests of a relay that has a gap, with records or, if those are gone, a snapshot of everything.
#pragma once

#include <set>

#include "protocol/replication/messages.h"
#include "protocol/replication/replica.h"

namespace epochwall::replication {

class LogServer {
 public:
  LogServer(Replica& replica, FragmentSender& sender) : replica_(replica), sender_(sender) {}

  void HandleRequest(LinkId link, const proto::LogRequest& request);
  void RemoveLink(LinkId link) { snapshot_links_.erase(link); }
  // Does a bounded slice of work on a requested snapshot. Returns false if there was none to do.
  bool ContinueSnapshot(const std::function<void(LinkId link, size_t byte_count)>& handle_send = {});

 private:
  Replica& replica_;
  FragmentSender& sender_;
  std::set<LinkId> snapshot_links_;
  std::vector<ScopeId> scopes_;  // As of the start of the pass that caches their snapshots.
  size_t cached_count_ = 0;
};

}  // namespace epochwall::replication
