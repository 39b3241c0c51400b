// The benchmark's own rule evaluator, written from docs/api.md. It shares no code with the switches' classifier and
// does the obvious thing: it tries every rule.
#pragma once

#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "bench/workload/scenario.h"

namespace epochwall::workload {

class ReferencePolicy {
 public:
  struct Port {
    bool exists = false;
    bool has_spare_group = false;
  };

  // Starts with the scenario's initial policy. `scenario` must outlive this object.
  explicit ReferencePolicy(const Scenario& scenario);

  void Apply(const Change& change);
  bool IsAllowed(const Bundle& bundle) const;

  // Without the egress rules that the API gives every new security group.
  const std::vector<Rule>& GetRules(ObjectId security_group) const { return rules_.at(security_group); }
  const absl::flat_hash_set<IpPrefix>& GetMembers(ObjectId address_group) const { return members_.at(address_group); }
  const Port& GetPort(uint32_t vm) const { return ports_[vm]; }

 private:
  bool IsHalfAllowed(const Bundle& bundle, bool is_egress) const;
  bool MatchesRemote(const Rule& rule, uint32_t remote_vm) const;

  const Scenario& scenario_;
  absl::flat_hash_map<ObjectId, std::vector<Rule>> rules_;
  absl::flat_hash_map<ObjectId, absl::flat_hash_set<IpPrefix>> members_;
  std::vector<Port> ports_;
};

}  // namespace epochwall::workload
