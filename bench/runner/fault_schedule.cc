#include "bench/runner/fault_schedule.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <stdexcept>

#include "bench/workload/random.h"
#include "bench/workload/spec.h"

namespace epochwall::bench {
namespace {

using Spec = proto::WorkloadFault;

std::vector<std::string> ListCandidates(const proto::Workload& workload, const cluster::ClusterDirectory& directory,
                                        const std::string& role) {
  std::vector<std::string> names;
  if (role == kSwitchRole) {
    for (uint32_t host = 0; host < workload.host_count(); ++host) names.push_back(GetSwitchName(host));
  } else if (role != kHostRole) {
    for (const cluster::Node* node : directory.GetNodes(role)) names.push_back(node->name());
  }
  if (names.empty()) {
    throw std::invalid_argument(
        fmt::format("faults.role is \"{}\"; it must be etcd, controller, relay, leaf or switch", role));
  }
  return names;
}

// Draws among the nodes that have recovered from their last fault.
std::vector<std::string> DrawTargets(std::vector<std::string> candidates, const Fault& fault,
                                     const std::map<std::string, RunTime>& busy_until, workload::Random& random) {
  const size_t count = fault.spec->count() == 0 ? candidates.size() : fault.spec->count();
  std::erase_if(candidates, [&](const std::string& name) {
    const auto entry = busy_until.find(name);
    return entry != busy_until.end() && entry->second > fault.begin;
  });
  if (candidates.size() < count) {
    throw std::invalid_argument(
        fmt::format("the fault at {} s needs {} nodes of role {}, but {} are free of other faults", fault.begin * 1e-6,
                    count, fault.spec->role(), candidates.size()));
  }
  random.Shuffle(candidates);
  candidates.resize(count);
  return candidates;
}

// Returns the nodes of turn `turn_index`, which are spread evenly so that few share a machine.
std::vector<std::string> SelectTurn(const std::vector<std::string>& candidates, size_t count, size_t turn_index) {
  const size_t turn_count = count == 0 ? 1 : (candidates.size() + count - 1) / count;
  std::vector<std::string> names;
  for (size_t index = turn_index % turn_count; index < candidates.size(); index += turn_count)
    names.push_back(candidates[index]);
  return names;
}

void ResolveNodes(const cluster::ClusterDirectory& directory, const std::set<std::string>& names, Fault& fault) {
  const Spec::Type type = fault.spec->type();
  const auto& machines = fault.spec->machines();
  std::set<std::string> missing = names;
  missing.insert(machines.begin(), machines.end());
  for (const cluster::Node* node : directory.GetNodes()) {
    const bool is_on_machine = std::ranges::find(machines, node->machine()) != machines.end();
    if (node->role() == kHostRole || !(is_on_machine || names.contains(node->name()))) continue;
    if ((type == Spec::CUT_OFF || type == Spec::LOSE_PACKETS) && node->role() != kSwitchRole) {
      throw std::invalid_argument(
          fmt::format("a {} fault targets {}, which is not a switch", Spec::Type_Name(type), node->name()));
    }
    fault.nodes.push_back(node);
    missing.erase(is_on_machine ? node->machine() : node->name());
  }
  if (directory.IsOperatorDirectory() && !missing.empty()) {
    throw std::invalid_argument(
        fmt::format("faults names \"{}\", which is no machine, switch or control-plane node", *missing.begin()));
  }
}

}  // namespace

std::string GetSwitchName(uint32_t host) { return fmt::format("{}-{}", kSwitchRole, host); }
std::string GetHostName(uint32_t host) { return fmt::format("{}-{}", kHostRole, host); }

bool NeedsPacketFilter(const proto::Workload& workload) {
  return std::ranges::any_of(
      workload.faults(), [](const Spec& spec) { return !spec.external() && Fault{.spec = &spec}.UsesPacketFilter(); });
}

cluster::NodeList ExpandToZones(const cluster::ClusterDirectory& directory, const cluster::NodeList& nodes) {
  std::set<std::string> zones;
  for (const cluster::Node* node : nodes) {
    if (node->zone().empty())
      throw std::invalid_argument(fmt::format("faults.whole_zone is set, but {} has no zone", node->name()));
    zones.insert(node->zone());
  }
  cluster::NodeList members = directory.GetNodes();
  std::erase_if(members,
                [&](const cluster::Node* node) { return node->role() == kHostRole || !zones.contains(node->zone()); });
  return members;
}

std::vector<Fault> ScheduleFaults(const proto::Workload& workload, const cluster::ClusterDirectory& directory) {
  workload::Random random(~workload.seed());
  std::map<std::string, RunTime> busy_until;
  std::map<const Spec*, size_t> turn_counts;
  std::vector<Fault> faults;
  for (const auto& [spec, begin, end] : workload::ListOccurrences(workload.faults())) {
    Fault fault{.spec = spec, .begin = begin, .end = end};
    fault.slack = workload::ConvertSeconds(workload::GetSlackSeconds(workload, *spec));
    std::set<std::string> names(spec->nodes().begin(), spec->nodes().end());
    if (spec->has_role()) {
      const std::vector<std::string> candidates = ListCandidates(workload, directory, spec->role());
      const std::vector<std::string> targets = spec->in_turn()
                                                   ? SelectTurn(candidates, spec->count(), turn_counts[spec]++)
                                                   : DrawTargets(candidates, fault, busy_until, random);
      names.insert(targets.begin(), targets.end());
    }
    if (spec->type() != Spec::LOSE_PACKETS) {
      for (const std::string& name : names)
        busy_until[name] = end + workload::ConvertSeconds(workload.recovery_limit_s());
    }
    ResolveNodes(directory, names, fault);
    if (spec->whole_zone()) fault.nodes = ExpandToZones(directory, fault.nodes);
    faults.push_back(std::move(fault));
  }
  return faults;
}

}  // namespace epochwall::bench
