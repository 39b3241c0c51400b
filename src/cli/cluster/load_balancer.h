// The address of a TCP load balancer in front of the controllers' API.
#pragma once

#include <string>

#include "proto/cluster.pb.h"

namespace epochwall::cluster {

// Returns the certificate's alternative name for `address`, such as "DNS:example" or "IP:10.0.0.1".
// Throws std::invalid_argument unless `address` is "HOST:PORT".
std::string ParseLoadBalancerName(const std::string& address);
// For a client that takes one URL: the load balancer's, or else the first controller's.
std::string GetClientUrl(const proto::ClusterManifest& manifest);

}  // namespace epochwall::cluster
