// The edits and the traffic of timed events. EDIT_BURST is in background_edit_plan.cc; WAKE_IDLE and
// SLOW_API_CONNECTIONS need no planning.
#include <fmt/format.h>

#include <cmath>
#include <map>
#include <stdexcept>

#include "absl/functional/function_ref.h"
#include "bench/workload/planning.h"
#include "bench/workload/spec.h"

namespace epochwall::workload {
namespace {

using Event = proto::WorkloadEvent;

constexpr uint32_t kFloodPairCount = 16;
constexpr uint32_t kReplacedVmConnectionCount = 8;
constexpr double kReplacedVmPacketRate = 20;
constexpr double kEvacuatedVmOpenRate = 5;

void AppendAddressChanges(Change::Kind kind, uint32_t group, bool is_split, std::vector<Change>& changes) {
  for (const IpPrefix& prefix : GetCoveringPrefixes(is_split)) {
    changes.push_back({.kind = kind, .index = group, .prefix = prefix});
  }
}

void PlanGroupEvents(Scenario& scenario, uint32_t group) {
  const std::string& name = scenario.workload->revocable_groups(group).name();
  const std::vector<uint32_t>& tenants = scenario.address_groups[group].tenants;
  const uint32_t probe_set = AddProbeSet(scenario, tenants, IPPROTO_TCP, kRevocableProbePort);
  uint32_t last_edit = kNoIndex;
  const auto add_edit = [&](RunTime time, std::vector<Change> changes, uint32_t edit_probe_set, bool is_deny) {
    if (last_edit != kNoIndex && time <= scenario.edits[last_edit].time) {
      throw std::invalid_argument(fmt::format("events on group \"{}\" overlap at {} us", name, time));
    }
    last_edit = AddEdit(scenario, {time, tenants.size() == 1 ? tenants[0] : kNoIndex, std::move(changes),
                                   Edit::Origin::kEvent, last_edit, edit_probe_set, is_deny});
  };

  bool is_split = false;
  for (const auto& [event, begin, end] : ListOccurrences(scenario.workload->events())) {
    if (event->group() != name) continue;
    std::vector<Change> changes;
    AppendAddressChanges(Change::Kind::kRemoveAddress, group, is_split, changes);
    if (event->type() == Event::REVOKE_GROUP) {
      add_edit(begin, std::exchange(changes, {}), probe_set, true);
      AppendAddressChanges(Change::Kind::kAddAddress, group, is_split, changes);
      add_edit(end, std::move(changes), probe_set, false);
    } else {
      is_split = !is_split;
      AppendAddressChanges(Change::Kind::kAddAddress, group, is_split, changes);
      add_edit(begin, std::move(changes), kNoIndex, false);
    }
  }
}

// The VM's port is deleted, and a new port takes its address. Both ends of its connections keep sending, and none of
// their packets may reach either port.
void PlanVmReplacement(Scenario& scenario, uint32_t tenant_index, RunTime time, Random& random) {
  const auto& traffic = scenario.workload->traffic();
  const auto tcp_class = std::ranges::find_if(traffic, [](const proto::TrafficClass& candidate) {
    return candidate.protocol() == proto::TrafficClass::TCP && !candidate.denied();
  });
  if (tcp_class == traffic.end()) throw std::invalid_argument("REPLACE_VMS needs an allowed TCP class in traffic");
  const Tenant& tenant = scenario.tenants[tenant_index];
  const std::optional<uint32_t> old_vm = AddVm(scenario, tenant_index, random.DrawElement(tenant.sites).host);
  if (!old_vm) throw std::invalid_argument(fmt::format("REPLACE_VMS: tenant {} has no free address", tenant.name));
  Vm replacement = scenario.vms[*old_vm];
  replacement.port_id = scenario.AllocateId();
  replacement.host = random.DrawElement(tenant.sites).host;
  replacement.exists_initially = false;
  scenario.vms.push_back(replacement);

  Bundle bundle{.client_vm = random.DrawElement(tenant.vms), .server_vm = *old_vm};
  bundle.pattern.set_protocol(IPPROTO_TCP);
  bundle.pattern.set_server_port(kFirstServicePort + (tcp_class - traffic.begin()));
  bundle.pattern.set_first_client_port(kFirstClientPort);
  bundle.pattern.set_connection_count(kReplacedVmConnectionCount);
  bundle.pattern.set_active_count(kReplacedVmConnectionCount);
  bundle.pattern.set_burst_packets(1);
  bundle.pattern.set_client_rate(kReplacedVmPacketRate);
  bundle.pattern.set_server_rate(kReplacedVmPacketRate);
  scenario.bundles.push_back(std::move(bundle));

  const uint32_t deletion =
      AddEdit(scenario, {time, kNoIndex, {{Change::Kind::kDeletePort, *old_vm}}, Edit::Origin::kEvent});
  AddEdit(scenario, {time, kNoIndex, {{Change::Kind::kCreatePort, *old_vm + 1}}, Edit::Origin::kEvent, deletion});
}

using BundlesByVm = std::vector<std::pair<uint32_t, std::vector<uint32_t>>>;

// Lists the VMs of the event's tenant, or of all, that have long-lived connections among the first `bundle_count`
// bundles.
BundlesByVm ListMigrationTemplates(const Scenario& scenario, const Event& event, uint32_t bundle_count) {
  const uint32_t tenant = event.has_tenant() ? FindFeaturedTenant(scenario, "events.tenant", event.tenant()) : kNoIndex;
  std::map<uint32_t, std::vector<uint32_t>> bundles_by_vm;
  for (uint32_t index = 0; index < bundle_count; ++index) {
    const Bundle& bundle = scenario.bundles[index];
    if (bundle.CountInitialConnections() == 0 || bundle.pattern.has_probe_set()) continue;
    if (tenant != kNoIndex && tenant != scenario.vms[bundle.client_vm].tenant) continue;
    for (const uint32_t vm : {bundle.client_vm, bundle.server_vm}) bundles_by_vm[vm].push_back(index);
  }
  if (bundles_by_vm.empty()) throw std::invalid_argument("MIGRATE_VMS needs a VM with long-lived connections");
  return {bundles_by_vm.begin(), bundles_by_vm.end()};
}

// A new VM has the same peers and long-lived traffic as a template VM, and moves to another host. It is two VMs of the
// scenario, so that each bundle stays on one pair of hosts: the second's bundles continue the first's connections.
// Returns the second.
uint32_t PlanMigration(Scenario& scenario, const BundlesByVm::value_type& source, RunTime time,
                       absl::FunctionRef<uint32_t(uint32_t)> choose_new_host) {
  const auto& [template_vm, bundles] = source;
  const uint32_t tenant = scenario.vms[template_vm].tenant;
  const std::optional<uint32_t> old_vm = AddVm(scenario, tenant, scenario.vms[template_vm].host);
  if (!old_vm) {
    throw std::invalid_argument(
        fmt::format("MIGRATE_VMS: tenant {} has no free address", scenario.tenants[tenant].name));
  }
  const uint32_t new_vm = scenario.vms.size();
  Vm moved = scenario.vms[*old_vm];
  moved.host = choose_new_host(moved.host);
  moved.exists_initially = false;
  moved.previous_vm = *old_vm;
  scenario.vms.push_back(moved);

  for (const uint32_t index : bundles) {
    Bundle bundle = scenario.bundles[index];
    uint32_t& vm = bundle.client_vm == template_vm ? bundle.client_vm : bundle.server_vm;
    vm = *old_vm;
    *bundle.pattern.mutable_active_window() = MakeWindow(0, time);
    scenario.bundles.push_back(bundle);
    vm = new_vm;
    *bundle.pattern.mutable_active_window() = MakeWindow(time, ConvertSeconds(scenario.workload->duration_s()));
    bundle.pattern.set_continued_bundle(scenario.bundles.size() - 1);
    scenario.bundles.push_back(std::move(bundle));
  }
  AddEdit(scenario, {time, kNoIndex, {{Change::Kind::kMigratePort, new_vm}}, Edit::Origin::kEvent});
  return new_vm;
}

// From `time` on, `client_vm` opens connections of each class that `event` names.
void PlanOpensAfterEvacuation(Scenario& scenario, const Event& event, RunTime time, uint32_t client_vm,
                              uint32_t server_vm) {
  const proto::Workload& workload = *scenario.workload;
  for (const std::string& name : event.traffic()) {
    const auto traffic = std::ranges::find(workload.traffic(), name, &proto::TrafficClass::name);
    if (traffic == workload.traffic().end() || traffic->denied() || traffic->connection_count() > 0 ||
        traffic->protocol() == proto::TrafficClass::ICMP) {
      throw std::invalid_argument(
          fmt::format("events.traffic is \"{}\"; expected an allowed, short-lived TCP or UDP class", name));
    }
    Bundle bundle{.client_vm = client_vm, .server_vm = server_vm};
    bundle.pattern.set_kind(proto::TrafficPattern::SHORT_LIVED);
    bundle.pattern.set_protocol(traffic->protocol());
    bundle.pattern.set_server_port(kFirstServicePort + (traffic - workload.traffic().begin()));
    bundle.pattern.set_first_client_port(kFirstClientPort);
    bundle.pattern.set_connection_count(std::ceil(kEvacuatedVmOpenRate * workload.duration_s()));
    bundle.pattern.set_active_count(bundle.pattern.connection_count());
    bundle.pattern.set_burst_packets(1);
    bundle.pattern.set_client_rate(kEvacuatedVmOpenRate);
    bundle.pattern.set_lifetime_us(ConvertSeconds(traffic->lifetime_s()));
    bundle.pattern.set_is_after_evacuation(true);
    *bundle.pattern.mutable_active_window() = MakeWindow(time, ConvertSeconds(workload.duration_s()));
    scenario.bundles.push_back(std::move(bundle));
  }
}

// The evacuated hosts take turns, because the holders that a port has lost depend on its host.
void PlanEvacuation(Scenario& scenario, const Event& event, RunTime time, const BundlesByVm& templates,
                    Random& random) {
  const auto is_evacuated = [&](uint32_t host) { return host % event.host_stride() == 0; };
  const auto list_surviving_vms = [&](uint32_t vm) {
    std::vector<uint32_t> vms = scenario.tenants[scenario.vms[vm].tenant].vms;
    std::erase_if(vms, [&](uint32_t peer) { return is_evacuated(scenario.vms[peer].host); });
    return vms;
  };
  std::map<uint32_t, BundlesByVm> templates_by_host;
  for (const auto& source : templates) {
    const uint32_t host = scenario.vms[source.first].host;
    if (is_evacuated(host) && !list_surviving_vms(source.first).empty()) templates_by_host[host].push_back(source);
  }
  if (templates_by_host.empty())
    throw std::invalid_argument("EVACUATE_VMS needs a tenant with long-lived connections on both kinds of host");
  for (uint32_t index = 0; index < event.count(); ++index) {
    const auto& source =
        random.DrawElement(std::next(templates_by_host.begin(), index % templates_by_host.size())->second);
    const std::vector<uint32_t> peers = list_surviving_vms(source.first);
    const uint32_t vm =
        PlanMigration(scenario, source, time, [&](uint32_t) { return scenario.vms[random.DrawElement(peers)].host; });
    scenario.vms[vm].evacuation = &event;
    PlanOpensAfterEvacuation(scenario, event, time, vm, random.DrawElement(peers));
  }
}

void PlanFlood(Scenario& scenario, const Occurrence<Event>& occurrence, proto::TrafficPattern::Kind kind,
               Random& random) {
  const Tenant& tenant = scenario.tenants[FindFeaturedTenant(scenario, "events.tenant", occurrence.entry->tenant())];
  if (!tenant.IsHostile()) {
    throw std::invalid_argument(fmt::format("events.tenant \"{}\" floods, so it needs hostile: true", tenant.name));
  }
  for (uint32_t pair = 0; pair < kFloodPairCount; ++pair) {
    const uint32_t client_index = random.DrawIndex(tenant.vms.size());
    const uint32_t server_index = (client_index + 1 + random.DrawIndex(tenant.vms.size() - 1)) % tenant.vms.size();
    Bundle bundle{.client_vm = tenant.vms[client_index], .server_vm = tenant.vms[server_index]};
    const bool is_udp =
        kind == proto::TrafficPattern::FLOOD_FRAGMENTS || (kind == proto::TrafficPattern::FLOOD_FLOWS && pair % 2 == 1);
    bundle.pattern.set_kind(kind);
    bundle.pattern.set_protocol(is_udp ? IPPROTO_UDP : IPPROTO_TCP);
    bundle.pattern.set_server_port(kFloodPort);
    bundle.pattern.set_first_client_port(kFirstClientPort);
    bundle.pattern.set_connection_count(kClientPortCount);
    bundle.pattern.set_active_count(kClientPortCount);
    bundle.pattern.set_burst_packets(1);
    bundle.pattern.set_client_rate(occurrence.entry->per_second() / kFloodPairCount);
    *bundle.pattern.mutable_active_window() = MakeWindow(occurrence.begin, occurrence.end);
    scenario.bundles.push_back(std::move(bundle));
  }
}

}  // namespace

void PlanEvents(Scenario& scenario, Random& random) {
  for (int group = 0; group < scenario.workload->revocable_groups_size(); ++group) PlanGroupEvents(scenario, group);
  const uint32_t bundle_count = scenario.bundles.size();
  std::map<const Event*, BundlesByVm> templates_by_event;
  for (const Occurrence<Event>& occurrence : ListOccurrences(scenario.workload->events())) {
    const Event& event = *occurrence.entry;
    if (event.type() == Event::FLOOD_FLOWS) {
      PlanFlood(scenario, occurrence, proto::TrafficPattern::FLOOD_FLOWS, random);
    } else if (event.type() == Event::FLOOD_FRAGMENTS) {
      PlanFlood(scenario, occurrence, proto::TrafficPattern::FLOOD_FRAGMENTS, random);
    } else if (event.type() == Event::FLOOD_UNVERIFIABLE) {
      PlanFlood(scenario, occurrence, proto::TrafficPattern::FLOOD_UNVERIFIABLE, random);
    } else if (event.type() == Event::REPLACE_VMS) {
      for (uint32_t index = 0; index < event.count(); ++index) {
        const uint32_t tenant = event.has_tenant() ? FindFeaturedTenant(scenario, "events.tenant", event.tenant())
                                                   : random.DrawIndex(scenario.tenants.size());
        PlanVmReplacement(scenario, tenant, occurrence.begin, random);
      }
    } else if (event.type() == Event::MIGRATE_VMS) {
      BundlesByVm& templates = templates_by_event[&event];
      if (templates.empty()) templates = ListMigrationTemplates(scenario, event, bundle_count);
      const uint32_t host_count = scenario.workload->host_count();
      for (uint32_t index = 0; index < event.count(); ++index) {
        PlanMigration(scenario, random.DrawElement(templates), occurrence.begin,
                      [&](uint32_t host) { return (host + 1 + random.DrawIndex(host_count - 1)) % host_count; });
      }
    } else if (event.type() == Event::EVACUATE_VMS) {
      PlanEvacuation(scenario, event, occurrence.begin, ListMigrationTemplates(scenario, event, bundle_count), random);
    }
  }
}

}  // namespace epochwall::workload
