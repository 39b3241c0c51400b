// Makes local nodes behave as if they shared a slow machine, until it is destroyed. Only for use in a PrivateNetwork.
//
// Policy routing sends the packets between them and the other nodes through a TUN device, which returns them late or
// not at all. SIGSTOP takes their CPU time in slices, as a hypervisor does.
#pragma once

#include <thread>

#include "cli/cluster/cluster_directory.h"
#include "proto/workload.pb.h"

namespace epochwall::bench {

class SlowMachine {
 public:
  // `index` must differ between the objects of one process.
  SlowMachine(int index, const proto::WorkloadFault& spec, const cluster::NodeList& nodes,
              const cluster::NodeList& other_nodes);
  ~SlowMachine();

 private:
  std::string removal_script_;
  FileDescriptor device_;
  std::jthread network_thread_;
  std::jthread cpu_thread_;
};

}  // namespace epochwall::bench
