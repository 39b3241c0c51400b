// The part of `status` that says, for each zone, whether the cluster would survive its loss now.
#pragma once

#include <boost/json/value.hpp>
#include <map>
#include <string>

namespace epochwall::client {

struct ControlPlaneState {
  // Whether each node works, by name.
  std::map<std::string, bool> controllers;
  std::map<std::string, bool> etcd_members;
  std::map<std::string, bool> relays;
  std::map<std::string, std::string> zones;  // By node name. Only a cluster directory has them.
};

// `hosts` and `gateways` are the lists of GET /v1/hosts and /v1/gateways. Returns {ZONE: {"host_count", "survivable",
// "reasons"}}, where `survivable` is null if it depends on control-plane nodes whose zone is unknown.
boost::json::object AssessZones(const boost::json::array& hosts, const boost::json::array& gateways,
                                const ControlPlaneState& control_plane);
void PrintZones(const boost::json::object& zones);

}  // namespace epochwall::client
