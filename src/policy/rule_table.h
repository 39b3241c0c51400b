// The classifier for one security group's rules of one direction and address family.
//
// Rules are kept in order of precedence. A few are simply scanned. More get a bit-vector filter: the key (protocol,
// service, remote address) is cut into 4-bit digits, and for each digit position and value a row holds one bit per
// rule, set if the rule can match that value there. ANDing one row per position leaves the candidates, already in
// order of precedence, and the first that passes the exact test wins. The filter is exact for prefixes and errs only
// toward extra candidates for port ranges and groups.
//
// Unlike bit vectors over elementary intervals, size and build time are linear in the rule count (about 45 bytes per
// IPv4 rule) and a lookup needs no search. Groups are never expanded into addresses, so editing a group or its
// membership rebuilds nothing. journal/classifier.md has the alternatives and their numbers.
#pragma once

#include <memory>
#include <vector>

#include "policy/rule.h"

namespace epochwall::policy {

class RuleTable {
 public:
  RuleTable();
  ~RuleTable();

  // `rule` must stay at its address until it is erased. Call Compile after a series of edits, before FindMatch.
  void Insert(const Rule& rule);
  void Erase(const Rule& rule);
  void Compile();

  // The matching rule of highest precedence, or null.
  const Rule* FindMatch(RuleQuery& query) const {
    if (filter_) return FindMatchWithFilter(query);
    for (const Entry& entry : entries_) {
      if (entry.Matches(query)) return entry.rule;
    }
    return nullptr;
  }

 private:
  // Up to here a scan is as fast as the filter, and takes no memory.
  static constexpr size_t kMaxScannedRuleCount = 16;

  struct Entry {
    bool Matches(RuleQuery& query) const {
      return services.Contains(query.service_key()) && query.MatchesRemote(*rule);
    }

    ServiceRange services;
    const Rule* rule;
  };
  template <size_t kRuleCount>
  class Block;
  struct Filter;

  std::vector<Entry>::iterator FindPosition(const Rule& rule);
  const Rule* FindMatchWithFilter(RuleQuery& query) const;

  std::vector<Entry> entries_;
  std::unique_ptr<Filter> filter_;
};

}  // namespace epochwall::policy
