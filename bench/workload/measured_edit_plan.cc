// Edits whose enforcement is timed, and their probes.
//
// A cross-host connection stops as soon as the faster of its two hosts has the deny, so it would hide a slow host.
// Each affected host therefore has a probe between two of its own VMs, which only that host can stop.
#include <fmt/format.h>

#include <stdexcept>

#include "absl/container/flat_hash_set.h"
#include "bench/workload/planning.h"

namespace epochwall::workload {
namespace {

constexpr double kProbeKeepaliveRate = 0.05;
constexpr RunTime kFirstEditTime = kSecond / 2;
constexpr RunTime kLastEditMargin = kSecond / 4;

// Inverts the verdict of one probe set again and again, through one of three mechanisms.
class VerdictToggle {
 public:
  VerdictToggle(Scenario& scenario, uint32_t tenant_index) : scenario_(scenario), tenant_index_(tenant_index) {
    Tenant& tenant = scenario.tenants[tenant_index];
    if (kFirstProbePort + tenant.probe_set_count == kEditedRulePort) {
      throw std::invalid_argument(fmt::format("edits.measured needs too many probe sets in tenant {}", tenant.name));
    }
    const uint16_t port = kFirstProbePort + tenant.probe_set_count++;
    const uint8_t protocol = scenario.probe_sets.size() % 4 == 3 ? IPPROTO_UDP : IPPROTO_TCP;
    probe_set_ = AddProbeSet(scenario, {tenant_index}, protocol, port);
    mechanism_ = static_cast<Mechanism>(probe_set_ % 3);
    rule_ = MakeIngressRule(scenario, tenant, protocol, port);
    if (mechanism_ == Mechanism::kRemoveAddress) {
      address_group_ = scenario.address_groups.size();
      rule_.remote = Rule::Remote::kAddressGroup;
      rule_.remote_group = scenario.AllocateId();
      scenario.address_groups.push_back({rule_.remote_group, {tenant_index}, {tenant.subnet}});
    }
    tenant.rules.push_back(rule_);
    if (mechanism_ == Mechanism::kCreateDenyRule) {
      rule_.is_deny = true;
      rule_.is_egress = probe_set_ % 2 == 0;
      rule_.priority = 10;
    }
  }

  void AddToggleEdit(RunTime time) {
    is_denied_ = !is_denied_;
    last_edit_ = AddEdit(scenario_, {.time = time,
                                     .tenant = tenant_index_,
                                     .changes = {MakeChange()},
                                     .origin = Edit::Origin::kMeasured,
                                     .predecessor = last_edit_,
                                     .probe_set = probe_set_,
                                     .is_deny = is_denied_});
  }

 private:
  enum class Mechanism { kRemoveAddress, kDeleteAllowRule, kCreateDenyRule };

  Change MakeChange() {
    if (mechanism_ == Mechanism::kRemoveAddress) {
      return {.kind = is_denied_ ? Change::Kind::kRemoveAddress : Change::Kind::kAddAddress,
              .index = address_group_,
              .prefix = scenario_.tenants[tenant_index_].subnet};
    }
    if (is_denied_ != rule_.is_deny) return {.kind = Change::Kind::kDeleteRule, .rule = rule_};
    rule_.id = scenario_.AllocateId();
    return {.kind = Change::Kind::kCreateRule, .rule = rule_};
  }

  Scenario& scenario_;
  uint32_t tenant_index_;
  uint32_t probe_set_;
  Mechanism mechanism_;
  Rule rule_;
  uint32_t address_group_ = kNoIndex;
  uint32_t last_edit_ = kNoIndex;
  bool is_denied_ = false;
};

std::vector<uint32_t> FindEligibleTenants(const Scenario& scenario, const proto::MeasuredEdits& spec) {
  if (spec.has_tenant()) return {FindFeaturedTenant(scenario, "edits.measured.tenant", spec.tenant())};
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < scenario.tenants.size(); ++index) {
    const Tenant& tenant = scenario.tenants[index];
    const size_t width = tenant.sites.size();
    const bool has_pair_on_every_host = tenant.vms.size() >= 2 * width;
    if (width >= spec.min_hosts() && width <= spec.max_hosts() && has_pair_on_every_host && !tenant.IsHostile()) {
      indexes.push_back(index);
    }
  }
  if (indexes.empty()) {
    throw std::invalid_argument(fmt::format("edits.measured: no tenant is on {} to {} hosts with two VMs on each",
                                            spec.min_hosts(), spec.max_hosts()));
  }
  return indexes;
}

}  // namespace

uint32_t AddProbeSet(Scenario& scenario, const std::vector<uint32_t>& tenant_indexes, uint8_t protocol, uint16_t port) {
  proto::TrafficPattern pattern;
  pattern.set_protocol(protocol);
  pattern.set_server_port(port);
  pattern.set_first_client_port(kFirstClientPort);
  pattern.set_connection_count(1);
  pattern.set_active_count(1);
  pattern.set_burst_packets(1);
  pattern.set_client_rate(protocol == IPPROTO_UDP ? kProbeKeepaliveRate : 0);
  pattern.set_probe_set(scenario.probe_sets.size());

  absl::flat_hash_set<uint32_t> affected_hosts;
  absl::flat_hash_set<uint32_t> probed_hosts;
  for (const uint32_t index : tenant_indexes) {
    for (const Tenant::Site& site : scenario.tenants[index].sites) {
      affected_hosts.insert(site.host);
      if (site.vms.size() > 1 && probed_hosts.insert(site.host).second) {
        scenario.bundles.push_back({site.vms[0], site.vms[1], pattern});
      }
    }
  }
  const std::vector<Tenant::Site>& sites = scenario.tenants[tenant_indexes.front()].sites;
  if (sites.size() > 1) {
    const size_t site_index = pattern.probe_set() % sites.size();
    scenario.bundles.push_back({sites[site_index].vms[0], sites[(site_index + 1) % sites.size()].vms[0], pattern});
  }
  scenario.probe_sets.push_back({.hosts = {affected_hosts.begin(), affected_hosts.end()}});
  return pattern.probe_set();
}

uint32_t AddEdit(Scenario& scenario, Edit edit) {
  const RunTime batch_interval = ConvertSeconds(scenario.workload->edits().batch_interval_ms() / 1000);
  edit.unbatched_time = edit.time;
  if (batch_interval > 0 && edit.origin != Edit::Origin::kEvent) edit.time -= edit.time % batch_interval;
  if (edit.probe_set != kNoIndex) scenario.probe_sets[edit.probe_set].edit_times.push_back(edit.time);
  scenario.edits.push_back(std::move(edit));
  return scenario.edits.size() - 1;
}

void PlanMeasuredEdits(Scenario& scenario, Random& random) {
  const proto::EditLoad& load = scenario.workload->edits();
  const RunTime end_time = ConvertSeconds(scenario.workload->duration_s()) - kLastEditMargin;
  for (const proto::MeasuredEdits& spec : load.measured()) {
    std::vector<uint32_t> tenants = FindEligibleTenants(scenario, spec);
    random.Shuffle(tenants);
    // Each edit falls at a random time in its own period, so one toggle more keeps every verdict for hold_s.
    std::vector<VerdictToggle> toggles;
    while (static_cast<double>(toggles.size()) < spec.edits_per_second() * load.hold_s() + 1) {
      toggles.emplace_back(scenario, tenants[toggles.size() % tenants.size()]);
    }
    for (size_t period = 0;; ++period) {
      const RunTime time = kFirstEditTime + ConvertSeconds((static_cast<double>(period) + random.DrawFraction()) /
                                                           spec.edits_per_second());
      if (time >= end_time) break;
      toggles[period % toggles.size()].AddToggleEdit(time);
    }
  }
}

}  // namespace epochwall::workload
