// Runs the programs of iproute2 in a network namespace, or in this one if its name is empty. A `command` is split at
// spaces. All functions throw CommandError, after the program has reported its own error on stderr.
#pragma once

#include <boost/json/array.hpp>
#include <string>
#include <vector>

#include "common/ip_address.h"

namespace epochwall::attach {

struct TunLink {
  std::string name;
  uint32_t index = 0;
  bool has_carrier = false;
  std::string port_id;  // From the alias, which `port attach` sets since version 0.3.0.
  std::vector<IpAddress> addresses;
};

// Returns the program's output.
std::string RunNetworkCommand(const char* program, const std::string& namespace_name, const std::string& command,
                              const std::string& last_argument = {});
// For a `command` of `ip` that prints a list.
boost::json::array ListNetworkObjects(const std::string& namespace_name, const std::string& command);
std::vector<TunLink> ListTunLinks(const std::string& namespace_name);
std::string MakeLinkAlias(const std::string& port_id);
inline const char* GetFamilyOption(IpFamily family) { return family == IpFamily::kV4 ? "-4" : "-6"; }

}  // namespace epochwall::attach
