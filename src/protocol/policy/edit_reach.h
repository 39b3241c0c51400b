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
  void Add(const EditReach& other);

  bool is_unbounded() const { return is_unbounded_; }
  bool IsEmpty() const { return !is_unbounded_ && security_groups_.empty(); }
  bool Includes(const Port& port) const;

 private:
  bool is_unbounded_ = false;
  // The members of these groups, and the owners of an address in these prefixes.
  std::vector<SecurityGroupId> security_groups_;
  std::vector<IpPrefix> prefixes_;
};

}  // namespace epochwall::policy
