// The SLOW_API_CONNECTIONS events: connections to the controllers that never complete a request.
#pragma once

#include <list>

#include "cli/cluster/cluster_directory.h"
#include "common/event_loop.h"
#include "proto/workload.pb.h"

namespace epochwall::bench {

class SlowClients {
 public:
  SlowClients(EventLoop& loop, const proto::Workload& workload, const std::vector<Endpoint>& servers, Instant origin);

 private:
  struct Group {
    explicit Group(EventLoop& loop) : timer(loop) {}

    Timer timer;
    std::vector<FileDescriptor> sockets;
  };

  std::list<Group> groups_;
};

}  // namespace epochwall::bench
