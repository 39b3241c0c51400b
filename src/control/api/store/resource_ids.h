// The syntax of IDs. Tenants choose names freely, so an argument that may be either is never matched as a name if it
// has the syntax of an ID: otherwise a tenant could stand in for another's missing resource.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace epochwall::api {

// The syntax of every ID but a project's and a host's.
bool IsUuid(std::string_view text);
bool IsProjectId(std::string_view text);

// The name that Nova gives to the TAP device of a port.
inline std::string GetTapDeviceName(const std::string& port_id) { return "tap" + port_id.substr(0, 11); }

// Identifies a port to relays and switches, where its number cannot: across clusters and lost histories.
uint64_t ComputePortFingerprint(const std::string& project_id, const std::string& port_id);
uint64_t ComputeProjectFingerprint(const std::string& project_id);

}  // namespace epochwall::api
