// A controller reads the lists of the controllers and etcd members when it starts. These find one that is outdated.
#pragma once

#include <boost/json/value.hpp>
#include <string>

#include "cli/cluster/cluster_directory.h"

namespace epochwall::cluster {

// `health` is a controller's answer to GET /v1/health. Returns how its lists differ from the directory's, apart from
// `ignored_name`, or an empty string.
std::string DescribeOutdatedLists(const ClusterDirectory& operator_directory, const boost::json::value& health,
                                  const std::string& ignored_name = "");

}  // namespace epochwall::cluster
