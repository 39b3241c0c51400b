// Partitions and packet loss between local nodes. They use nftables, and only inside a network namespace that this
// process created.
#pragma once

#include <string>

#include "cli/cluster/cluster_directory.h"

namespace epochwall::bench {

// Runs `ip -batch`. Only for use in a PrivateNetwork.
void RunIp(const std::string& script);

class PrivateNetwork {
 public:
  // Moves this process, and so the nodes that it starts later, into a new network namespace. Without root it also
  // enters a user namespace, which the kernel allows only while the process has one thread.
  PrivateNetwork();

  // Drops all packets between the two sides until Heal is called with the same `name`. If `is_one_way`, drops only
  // those from `side`. Also drops whatever `etcd_members` send from their peer ports. All are thread-safe.
  void Cut(const std::string& name, const cluster::NodeList& side, const cluster::NodeList& other_side, bool is_one_way,
           const cluster::NodeList& etcd_members) const;
  // Likewise drops a random `share` of the tunnel datagrams to `switches`.
  void LosePackets(const std::string& name, const cluster::NodeList& switches, double share) const;
  void Heal(const std::string& name) const;
};

}  // namespace epochwall::bench
