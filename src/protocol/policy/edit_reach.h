// The ports that an edit concerns: a verdict can differ only if both of its connection's ports are among them.
#pragma once

#include <vector>

#include "protocol/policy/rule.h"

namespace epochwall::policy {

class EditReach {
 public:
  static EditReach MakeUnbounded();

  // The rule has been added or removed.
  void AddRule(const Rule& rule);
  // It changes only the verdicts that name the removed port, so it concerns none of the remaining ones.
  void AddPortRemoval() { has_port_removal_ = true; }
  void Add(const EditReach& other);

  bool is_unbounded() const { return is_unbounded_; }
  bool has_port_removal() const { return has_port_removal_; }
  bool IsEmpty() const { return !is_unbounded_ && security_groups_.empty(); }
  bool Includes(const Port& port) const;

 private:
  bool is_unbounded_ = false;
  bool has_port_removal_ = false;
  // The members of these groups, and the owners of an address in these prefixes.
  std::vector<SecurityGroupId> security_groups_;
  std::vector<IpPrefix> prefixes_;
};

}  // namespace epochwall::policy
