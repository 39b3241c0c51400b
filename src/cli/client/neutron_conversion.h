// Turns the resources that a Neutron server lists into the operations that create them here, with the same IDs.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "cli/client/json_fields.h"

namespace epochwall::client {

// Every project finishes one phase before any starts the next.
enum class ImportPhase {
  kPublicAddresses,  // Takes those that the project has in Neutron. Later a router may take any free one.
  kResources,
  kLinks,  // Refers to other projects' resources.
  kQuotas,
};

struct NeutronOperation {
  std::string subject;   // Such as "port ID".
  json::object request;  // An operation of a transaction.
  ImportPhase phase = ImportPhase::kResources;
  bool needs_other_project = false;  // It would fail in the dry run of its project alone.
};

struct NeutronConversion {
  std::map<std::string, std::vector<NeutronOperation>> operations;  // By project, each after those that it refers to.
  std::vector<std::string> omissions;
};

// Returns every resource of a collection under /v2.0/, whose JSON has them in `plural`. The result stays valid, and
// the same, during a conversion.
using CollectionReader = std::function<const json::array&(const std::string& path, const std::string& plural)>;

struct NeutronSource {
  CollectionReader read;
  // Those of every project. Only set if `read` is limited to one.
  std::function<json::array(const std::string& network_id)> list_network_ports;
};

struct NeutronDestination {
  CollectionReader read;
  std::set<std::string> host_ids;
  json::value default_quota;
};

// Compares the two clouds. The result has an operation for what the destination lacks, and an omission for each other
// difference.
NeutronConversion ConvertNeutronResources(const NeutronSource& source, const NeutronDestination& destination);

}  // namespace epochwall::client
