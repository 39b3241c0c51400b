// Asks a switch of this machine for its ports.
#pragma once

#include <span>

#include "cli/attach/trusted_users.h"
#include "common/ip_address.h"
#include "switch/io/attach_socket.h"

namespace epochwall::attach {

// A port, and the switch that is to serve its device.
struct PortLocation {
  proto::ReleaseRequest MakeReleaseRequest(bool is_from_operator) const;

  proto::TunStatus::FoundPort port;
  Endpoint tunnel_address;
  size_t queue_count = vswitch::kMaxTunQueueCount;
};

class SwitchQuerier {
 public:
  explicit SwitchQuerier(Endpoint tunnel_address) : tunnel_address_(tunnel_address) {}

  // Returns an empty status if the switch does not answer. After a timeout it does so at once, until the switch runs.
  proto::TunStatus SendQuery(proto::TunOffer query, TrustedUsers& trusted_users, Duration timeout);
  // The ports that are bound or migrating to the switch's host, and have one of `device_names`. At most two for each.
  std::vector<PortLocation> FindPorts(std::span<const std::string> device_names, TrustedUsers& trusted_users);

 private:
  Endpoint tunnel_address_;
  FileDescriptor unanswered_socket_;
};

}  // namespace epochwall::attach
