// Edits that change no connection's verdict, like most real edits. Each is undone
// by a later one, so the policy keeps its size.
#include <deque>
#include <numeric>

#include "absl/container/flat_hash_map.h"
#include "bench/workload/planning.h"
#include "bench/workload/spec.h"

namespace epochwall::workload {
namespace {

// An edit that depends on another follows it by at least this long, so that it seldom has to wait for it.
constexpr RunTime kMinDependencyDelay = kSecond;
constexpr uint32_t kPlannedLater = kNoIndex - 1;

class BackgroundPlanner {
 public:
  BackgroundPlanner(Scenario& scenario, Random& random)
      : scenario_(scenario), load_(scenario.workload->edits()), random_(random), placed_vm_count_(scenario.vms.size()) {
    const proto::EditMix& mix = load_.mix();
    kind_weights_ = {mix.address(), mix.rule(), mix.replace_rule(), mix.port_groups(), mix.port()};
    std::partial_sum(kind_weights_.begin(), kind_weights_.end(), kind_weights_.begin());
  }

  // A Poisson process of batches whose sizes are geometric with the mean `burstiness`.
  void AddEdits(RunTime begin, RunTime end, double rate, uint32_t fixed_tenant, Edit::Origin origin) {
    std::deque<Edit> undo_edits;
    double seconds = 0;
    for (;;) {
      if (random_.DrawChance(1 / load_.burstiness())) seconds += random_.DrawExponential(load_.burstiness() / rate);
      const RunTime time = begin + ConvertSeconds(seconds);
      if (time >= end) return;
      if (!undo_edits.empty() && undo_edits.front().time + kMinDependencyDelay <= time && random_.DrawChance(0.75)) {
        undo_edits.front().time = time;
        AddUndoEdit(std::move(undo_edits.front()));
        undo_edits.pop_front();
        continue;
      }
      Edit edit{.time = time, .tenant = fixed_tenant == kNoIndex ? DrawTenant() : fixed_tenant, .origin = origin};
      const std::optional<Change> undo = FillEdit(edit);
      const uint32_t index = AddEdit(scenario_, edit);
      if (undo) undo_edits.push_back({time, edit.tenant, {*undo}, origin, index});
    }
  }

  // A Poisson process. The ports are never deleted.
  void AddPortCreations(RunTime begin, RunTime end, double rate, uint32_t tenant) {
    for (double seconds = 0; begin + ConvertSeconds(seconds += random_.DrawExponential(1 / rate)) < end;) {
      const std::optional<uint32_t> vm = AddLateVm(tenant);
      if (!vm)
        throw std::invalid_argument("CREATE_PORTS: tenant " + scenario_.tenants[tenant].name + " has no free address");
      AddEdit(scenario_,
              {begin + ConvertSeconds(seconds), tenant, {{Change::Kind::kCreatePort, *vm}}, Edit::Origin::kBurst});
    }
  }

 private:
  enum Kind { kAddress, kRule, kReplaceRule, kPortGroups, kPort };

  struct ReplacedRule {
    Rule rule;
    uint32_t last_edit = kNoIndex;
  };

  uint32_t DrawTenant() {
    if (!random_.DrawChance(load_.tenant_size_bias())) return random_.DrawIndex(scenario_.tenants.size());
    return scenario_.vms[random_.DrawIndex(placed_vm_count_)].tenant;
  }

  bool IsSettled(uint32_t last_edit, RunTime time) const {
    return last_edit == kNoIndex ||
           (last_edit != kPlannedLater && scenario_.edits[last_edit].time + kMinDependencyDelay <= time);
  }

  // Returns one of the tenant's VMs that no unfinished edit concerns, and makes `edit` follow its last one.
  std::optional<uint32_t> ReserveVm(Edit& edit) {
    const uint32_t vm = random_.DrawElement(scenario_.tenants[edit.tenant].vms);
    uint32_t& last_edit = last_edit_by_vm_.try_emplace(vm, kNoIndex).first->second;
    if (!IsSettled(last_edit, edit.time)) return std::nullopt;
    edit.predecessor = std::exchange(last_edit, kPlannedLater);
    vm_by_edit_[scenario_.edits.size()] = vm;
    return vm;
  }

  void AddUndoEdit(Edit edit) {
    if (auto reservation = vm_by_edit_.extract(edit.predecessor)) {
      last_edit_by_vm_[reservation.mapped()] = scenario_.edits.size();
    }
    AddEdit(scenario_, std::move(edit));
  }

  // Sets the changes of `edit` and returns the change that undoes them, if one is needed. A kind that is not possible
  // for this tenant at this time is replaced by an address edit.
  std::optional<Change> FillEdit(Edit& edit) {
    const auto kind = static_cast<Kind>(random_.DrawWeightedIndex(kind_weights_));
    if (kind == kReplaceRule && TryReplaceRule(edit)) return std::nullopt;
    if (kind == kRule) return SetChange(edit, MakeRuleChange(edit), Change::Kind::kDeleteRule);
    if (kind == kPortGroups) {
      if (const std::optional<uint32_t> vm = ReserveVm(edit)) {
        return SetChange(edit, {Change::Kind::kAttachSpareGroup, *vm}, Change::Kind::kDetachSpareGroup);
      }
    }
    if (kind == kPort) {
      if (const std::optional<uint32_t> vm = AddLateVm(edit.tenant)) {
        return SetChange(edit, {Change::Kind::kCreatePort, *vm}, Change::Kind::kDeletePort);
      }
    }
    return SetChange(edit, MakeAddressChange(edit), Change::Kind::kRemoveAddress);
  }

  std::optional<uint32_t> AddLateVm(uint32_t tenant) {
    const std::optional<uint32_t> vm =
        AddVm(scenario_, tenant, random_.DrawElement(scenario_.tenants[tenant].sites).host);
    if (vm) scenario_.vms[*vm].exists_initially = false;
    return vm;
  }

  static Change SetChange(Edit& edit, Change change, Change::Kind undo_kind) {
    edit.changes = {change};
    change.kind = undo_kind;
    return change;
  }

  Change MakeRuleChange(const Edit& edit) {
    const Tenant& tenant = scenario_.tenants[edit.tenant];
    Rule rule = MakeIngressRule(scenario_, tenant, IPPROTO_TCP, kEditedRulePort);
    rule.is_deny = random_.DrawChance(0.3);
    rule.remote = Rule::Remote::kPrefix;
    rule.remote_prefix = MakeForeignPrefix(tenant.subnet.address.family, scenario_.edits.size());
    return {.kind = Change::Kind::kCreateRule, .rule = rule};
  }

  // With address_overlap_share, the new member is a VM's address, which the group covers before and afterwards.
  Change MakeAddressChange(Edit& edit) {
    const Tenant& tenant = scenario_.tenants[edit.tenant];
    const IpFamily family = tenant.subnet.address.family;
    IpPrefix prefix = MakeForeignPrefix(family, scenario_.edits.size());
    if (random_.DrawChance(scenario_.workload->address_overlap_share())) {
      if (const std::optional<uint32_t> vm = ReserveVm(edit)) {
        prefix = IpPrefix::FromAddress(scenario_.vms[*vm].address, GetBitCount(family));
      }
    }
    return {.kind = Change::Kind::kAddAddress, .index = tenant.client_group, .prefix = prefix};
  }

  // Deletes the rule that admits the first traffic class and creates it again, in one transaction.
  bool TryReplaceRule(Edit& edit) {
    const std::vector<Rule>& rules = scenario_.tenants[edit.tenant].rules;
    if (rules.empty() || rules[0].min_port >= kFirstProbePort) return false;
    ReplacedRule& replaced = replaced_rules_.try_emplace(edit.tenant, ReplacedRule{rules[0]}).first->second;
    if (!IsSettled(replaced.last_edit, edit.time)) return false;
    edit.predecessor = std::exchange(replaced.last_edit, scenario_.edits.size());
    edit.changes = {{.kind = Change::Kind::kDeleteRule, .rule = replaced.rule}};
    replaced.rule.id = scenario_.AllocateId();
    edit.changes.push_back({.kind = Change::Kind::kCreateRule, .rule = replaced.rule});
    return true;
  }

  Scenario& scenario_;
  const proto::EditLoad& load_;
  Random& random_;
  size_t placed_vm_count_;
  std::vector<double> kind_weights_;
  absl::flat_hash_map<uint32_t, uint32_t> last_edit_by_vm_;
  absl::flat_hash_map<uint32_t, uint32_t> vm_by_edit_;
  absl::flat_hash_map<uint32_t, ReplacedRule> replaced_rules_;
};

}  // namespace

void PlanBackgroundEdits(Scenario& scenario, Random& random) {
  const proto::Workload& workload = *scenario.workload;
  BackgroundPlanner planner(scenario, random);
  if (workload.edits().edits_per_second() > 0) {
    planner.AddEdits(0, ConvertSeconds(workload.duration_s()), workload.edits().edits_per_second(), kNoIndex,
                     Edit::Origin::kBackground);
  }
  for (const auto& [event, begin, end] : ListOccurrences(workload.events())) {
    const bool creates_ports = event->type() == proto::WorkloadEvent::CREATE_PORTS;
    if (event->type() != proto::WorkloadEvent::EDIT_BURST && !creates_ports) continue;
    const uint32_t tenant =
        event->has_tenant() ? FindFeaturedTenant(scenario, "events.tenant", event->tenant()) : kNoIndex;
    if (creates_ports) {
      planner.AddPortCreations(begin, end, event->per_second(), tenant);
    } else {
      planner.AddEdits(begin, end, event->per_second(), tenant, Edit::Origin::kBurst);
    }
  }
}

}  // namespace epochwall::workload
