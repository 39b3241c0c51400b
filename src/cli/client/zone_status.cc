#include "cli/client/zone_status.h"

#include <fmt/format.h>

#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>
#include <set>

#include "cli/client/json_fields.h"
#include "cli/client/output.h"

namespace epochwall::client {
namespace {

namespace json = boost::json;

constexpr size_t kHolderCount = 3;
// With fewer, a restore must wait for the lost holders.
constexpr size_t kMinSurvivingHolderCount = 2;

class ZoneAssessment {
 public:
  explicit ZoneAssessment(std::string zone) : zone_(std::move(zone)) {}

  // The hosts of other zones keep their tables, and replace their lost holders.
  void CheckHolders(const json::array& hosts) {
    std::set<std::string_view> survivors;
    for (const json::value& host : hosts) {
      const std::string zone = GetText(host, "zone");
      if (!zone.empty() && zone != zone_ && host.at("reachable").as_bool())
        survivors.insert(host.at("host_id").as_string());
    }
    const size_t required_count = std::clamp<size_t>(survivors.size(), 1, kMinSurvivingHolderCount);
    std::vector<std::string> exposed_hosts;
    for (const json::value& host : hosts) {
      if (GetText(host, "zone") != zone_) continue;
      ++host_count_;
      const json::array& holders = host.at("holders").as_array();
      const size_t surviving_count = std::ranges::count_if(
          holders, [&](const json::value& holder) { return survivors.contains(holder.as_string()); });
      const size_t filling_count = holders.size() - std::min(holders.size(), kHolderCount);
      if (surviving_count < required_count + filling_count) exposed_hosts.push_back(GetText(host, "host_id"));
    }
    if (exposed_hosts.empty()) return;
    is_survivable_ = false;
    reasons_.push_back(fmt::format("holders: fewer than {} would remain for {}, such as {}", required_count,
                                   FormatCount(exposed_hosts.size(), "host"), exposed_hosts.front()));
  }

  void CheckRole(std::string_view role, const std::map<std::string, bool>& nodes, size_t required_count,
                 const std::map<std::string, std::string>& zones) {
    size_t surviving_count = 0;
    size_t unknown_count = 0;
    for (const auto& [name, is_working] : nodes) {
      const auto zone = zones.find(name);
      unknown_count += is_working && zone == zones.end() ? 1 : 0;
      surviving_count += is_working && zone != zones.end() && zone->second != zone_ ? 1 : 0;
    }
    if (surviving_count >= required_count) return;
    if (surviving_count + unknown_count >= required_count) {
      if (is_survivable_ == true) is_survivable_ = nullptr;
      reasons_.push_back(fmt::format("{}: the zone of {} is unknown", role, FormatCount(unknown_count, "node")));
      return;
    }
    is_survivable_ = false;
    reasons_.push_back(fmt::format("{}: {} of {} would remain", role, surviving_count + unknown_count, nodes.size()));
  }

  json::object Render() const {
    return {{"host_count", host_count_}, {"survivable", is_survivable_}, {"reasons", json::value_from(reasons_)}};
  }

 private:
  std::string zone_;
  size_t host_count_ = 0;
  json::value is_survivable_ = true;
  std::vector<std::string> reasons_;
};

}  // namespace

json::object AssessZones(const json::array& hosts, const json::array& gateways,
                         const ControlPlaneState& control_plane) {
  const auto& [controllers, etcd_members, relays, node_zones] = control_plane;
  std::set<std::string> names;
  for (const json::value& host : hosts) names.insert(GetText(host, "zone"));
  for (const auto& [node, zone] : node_zones) names.insert(zone);
  std::map<std::string, bool> reachable_gateways;
  std::map<std::string, std::string> gateway_zones;
  for (const json::value& gateway : gateways) {
    const std::string host_id = GetText(gateway, "host_id");
    reachable_gateways[host_id] = gateway.at("reachable").as_bool();
    if (const std::string zone = GetText(gateway, "zone"); !zone.empty()) names.insert(gateway_zones[host_id] = zone);
  }
  names.erase("");
  json::object zones;
  for (const std::string& name : names) {
    ZoneAssessment assessment(name);
    assessment.CheckHolders(hosts);
    assessment.CheckRole("relays", relays, relays.size() / 2 + 1, node_zones);
    assessment.CheckRole("controllers", controllers, 1, node_zones);
    assessment.CheckRole("etcd", etcd_members, etcd_members.size() / 2 + 1, node_zones);
    if (!gateways.empty()) assessment.CheckRole("gateways", reachable_gateways, 1, gateway_zones);
    zones[name] = assessment.Render();
  }
  return zones;
}

void PrintZones(const json::object& zones) {
  for (const auto& [name, zone] : zones) {
    const json::value& is_survivable = zone.at("survivable");
    const char* const outcome = is_survivable == false ? "cannot" : "may not";
    const auto reasons = json::value_to<std::vector<std::string>>(zone.at("reasons"));
    fmt::print("zone         {}: {}; its loss {}\n", EscapeText(std::string(name)),
               FormatCount(zone.at("host_count").to_number<size_t>(), "host"),
               is_survivable == true ? "can be survived"
                                     : fmt::format("{} be survived ({})", outcome, fmt::join(reasons, "; ")));
  }
}

}  // namespace epochwall::client
