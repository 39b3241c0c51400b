// Finds the deciding rule among all of a tenant's rules, in one search however many security groups a port has.
//
// A trie on the service key (direction, family, protocol, port) holds each rule once, in the deepest node that spans
// its whole range, so a lookup reads at most seven nodes' rules. A node's rules are in a tree ordered by port, then
// remote, then security group. Each subtree is summarized by the ranges of these three, its exact sets of groups and
// its highest precedence, and the search enters only subtrees that can match and can beat the best rule so far, best
// first.
//
// Groups are never expanded into addresses, so editing a group or its membership changes nothing here. Nodes are
// immutable: a copy costs O(1) and an edit O(change x log size). journal/classifier.md has the alternatives.
#pragma once

#include <memory>
#include <span>

#include "protocol/policy/address_groups.h"
#include "protocol/policy/rule.h"

namespace epochwall::policy {

// One half of a connection, as the rules of the port at this end see it.
struct RuleQuery {
  Direction direction;
  uint32_t service_key;
  const Port& local_port;
  const Port& remote_port;
  const IpAddress& remote_address;
};

struct RuleMatch {
  RuleId id{};  // 0 if no rule matches.
  bool deny = false;
  uint32_t visit_count = 0;  // The cost of the search, in rules and summaries read.
};

struct ServiceNode;

class Classifier {
 public:
  // Lowest priority number first, then deny before allow, then the lowest number, so every switch names the same rule.
  RuleMatch FindMatch(const RuleQuery& query, const AddressGroups& own_groups,
                      const AddressGroups& shared_groups) const;
  void Update(std::span<const Rule> removed, std::span<const Rule> added);

 private:
  std::shared_ptr<const ServiceNode> root_;
};

}  // namespace epochwall::policy
