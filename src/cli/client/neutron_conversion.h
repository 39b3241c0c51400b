// Turns the resources that a Neutron server lists into the operations that create them here, with the same IDs.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "cli/client/json_fields.h"

namespace epochwall::client {

struct NeutronOperation {
  std::string subject;               // Such as "port ID".
  json::object request;              // An operation of a transaction.
  bool is_deferred = false;          // It may allocate public addresses, so every project's floating IPs go first.
  bool needs_other_project = false;  // It is deferred, and would fail in the dry run of its project alone.
};

struct NeutronConversion {
  std::map<std::string, std::vector<NeutronOperation>> operations;  // By project, each after those that it refers to.
  std::vector<std::string> omissions;
};

// Returns every resource of a collection under /v2.0/, whose JSON has them in `plural`.
using CollectionReader = std::function<json::array(const std::string& path, const std::string& plural)>;

// Leaves out the resources that the destination has. `host_ids` are its hosts.
NeutronConversion ConvertNeutronResources(const CollectionReader& read_source, const CollectionReader& read_destination,
                                          const std::set<std::string>& host_ids);

}  // namespace epochwall::client
