// A project's groups, rules and routes, as a policy file declares them or as the API has them. docs/cli.md has the
// format.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cli/client/rule_spec.h"
#include "common/ip_address.h"

namespace epochwall::client {

// In all of these, `origin` is the location in the file or, for what the API has, the ID.
struct SecurityGroupSpec {
  std::string name;
  std::string origin;
  std::string description;
  std::multimap<RuleSpec, std::string> rules;  // With their origins.
};

struct AddressGroupSpec {
  std::string name;
  std::string origin;
  std::string description;
  bool is_shared = false;
  std::vector<IpPrefix> addresses;  // Sorted, without duplicates.
};

struct RouterSpec {
  std::string name;
  std::string origin;
  std::set<std::pair<IpPrefix, IpAddress>> routes;  // Destinations and next hops.
  uint64_t revision_number = 0;                     // The API's.
};

struct PolicyDocument {
  std::vector<AddressGroupSpec> address_groups;
  std::vector<SecurityGroupSpec> security_groups;
  std::vector<RouterSpec> routers;
};

// Throws CommandError, naming the line and the field.
PolicyDocument ReadPolicyFile(const std::string& path);
// ReadPolicyFile gives the same policy back.
std::string FormatPolicyFile(const PolicyDocument& document);

}  // namespace epochwall::client
