// The classifier for one security group's rules of one direction and address family.
//
// Rules are kept in order of precedence. A few are simply scanned. More get a bit-vector filter: the key (protocol,
// service, remote address) is cut into 4-bit digits, and for each digit position and value a row holds one bit per
// rule, set if the rule can match that value there. ANDing one row per position leaves the candidates, already in
// order of precedence, and the first that passes the exact test wins. The filter is exact for prefixes and errs only
// toward extra candidates for port ranges and groups.
//
// Most services are covered by only one or two rules. A cache remembers those, and then the filter is skipped.
//
// Unlike bit vectors over elementary intervals, size and build time are linear in the rule count (about 90 bytes per
// IPv4 rule) and a lookup needs no search. Groups are never expanded into addresses, so editing a group or its
// membership rebuilds nothing. journal/classifier.md has the alternatives and their numbers.
#pragma once

#include <array>
#include <bit>
#include <memory>
#include <vector>

#include "protocol/policy/lookup_cache.h"
#include "protocol/policy/rule.h"

namespace epochwall::policy {

class RuleTable {
 public:
  RuleTable();
  ~RuleTable();

  // `rule` must stay at its address until it is erased. Call Compile after a series of edits, before FindMatch.
  void Insert(const Rule& rule);
  void Erase(const Rule& rule);
  void Compile();

  // The matching rule of highest precedence, or null. Any edit invalidates the pointer.
  const CompiledRule* FindMatch(RuleQuery& query) const {
    if (filter_) return FindMatchInShortlist(query);
    for (const CompiledRule& rule : rules_) {
      if (query.Matches(rule)) return &rule;
    }
    return nullptr;
  }

 private:
  // Up to here a scan is as fast as the filter, and takes no memory.
  static constexpr size_t kMaxScannedRuleCount = 16;

  // The indices of the only rules that can decide a service, in order of precedence.
  using Shortlist = std::array<uint16_t, 2>;
  static constexpr uint16_t kNoRule = 0xffff;
  static constexpr uint16_t kTooManyRules = 0xfffe;

  template <size_t kRuleCount>
  class Block;
  struct Filter;

  std::vector<CompiledRule>::iterator FindPosition(const CompiledRule& rule);
  const CompiledRule* FindMatchInShortlist(RuleQuery& query) const {
    const uint32_t key = query.service_key();
    const auto [first, second] =
        std::bit_cast<Shortlist>(shortlists_.GetValue(key, [&] { return ComputeShortlist(key); }));
    if (first == kNoRule) return nullptr;
    if (first == kTooManyRules) return FindMatchWithFilter(query);
    if (query.MatchesRemote(rules_[first])) return &rules_[first];
    return second != kNoRule && query.MatchesRemote(rules_[second]) ? &rules_[second] : nullptr;
  }
  const CompiledRule* FindMatchWithFilter(RuleQuery& query) const;
  uint32_t ComputeShortlist(uint32_t service_key) const;

  std::vector<CompiledRule> rules_;
  std::unique_ptr<Filter> filter_;
  LookupCache shortlists_;  // By service key; valid while there is a filter.
};

}  // namespace epochwall::policy
