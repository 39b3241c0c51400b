// The roles of nodes, as cluster.json and their certificates (PeerIdentity::role) name them.
#pragma once

#include <string>
#include <string_view>

namespace epochwall {

inline constexpr char kEtcdRole[] = "etcd";
inline constexpr char kControllerRole[] = "controller";
inline constexpr char kRelayRole[] = "relay";
inline constexpr char kLeafRole[] = "leaf";
inline constexpr char kSwitchRole[] = "switch";
inline constexpr char kGatewayRole[] = "gateway";  // Its certificate has the role of a switch.
inline constexpr char kHostRole[] = "host";
inline constexpr char kOperatorRole[] = "operator";  // In certificates only.

inline constexpr size_t kMaxRelayCount = 15;

// Identifies a certificate's holder for ever. `instance_id` is empty unless an earlier node may have had the name.
inline std::string FormatInstanceName(const std::string& node_name, const std::string& instance_id) {
  return instance_id.empty() ? node_name : node_name + "/" + instance_id;
}

// The switch of host "host-X" is named "switch-X"; any other is named by its host_id.
inline std::string GetHostIdOfSwitch(std::string_view node_name) {
  constexpr std::string_view kSwitchPrefix = "switch-";
  if (!node_name.starts_with(kSwitchPrefix)) return std::string(node_name);
  return "host-" + std::string(node_name.substr(kSwitchPrefix.size()));
}

}  // namespace epochwall
