#include "protocol/policy/classifier.h"

#include <bit>
#include <bitset>

#include "protocol/policy/classifier_nodes.h"

namespace epochwall::policy {
namespace {

template <typename Numbers, typename Number>
bool HasNumberBetween(const Numbers& sorted, Number first, Number last) {
  if (sorted.empty()) return false;
  const Number* base = sorted.data();
  for (size_t count = sorted.size(); count > 1; count -= count / 2) base += base[count / 2] <= last ? count / 2 : 0;
  return *base >= first && *base <= last;
}

// Many security groups set every bit of a port's mask, so a long search builds a larger filter.
constexpr int kFilterBits = 15;
constexpr uint32_t kMinFilterVisitCount = 1024;
constexpr uint32_t kVisitsPerSummary = 4;  // It is four times as large as a rule.

class RuleSearch {
 public:
  RuleSearch(const RuleQuery& query, const AddressGroups& own_groups, const AddressGroups& shared_groups)
      : query_(query),
        key_(MakeTrieKey(query.direction, query.remote_address.family, query.service_key)),
        address_(query.remote_address.ToInteger()),
        own_groups_(own_groups),
        shared_groups_(shared_groups) {}

  RuleMatch SearchTrie(const ServiceNode* node) {
    // The whole path first, so that loading the nodes' rules overlaps with it.
    std::array<const RuleSet::Node*, kTrieKeyBits / kDigitBits> roots;
    size_t root_count = 0;
    // The ingress search follows an egress one, so the cache misses of their paths overlap too.
    const ServiceNode* ingress_node = query_.direction == Direction::kEgress ? node : nullptr;
    const uint32_t ingress_key = MakeTrieKey(Direction::kIngress, query_.remote_address.family, query_.service_key);
    for (; node != nullptr; node = Descend(*node, key_)) {
      if (ingress_node != nullptr) {
        __builtin_prefetch(ingress_node->rules.root().elements.get());
        ingress_node = Descend(*ingress_node, ingress_key);
      }
      const RuleSet::Node& root = node->rules.root();
      if (root.count == 0 || !root.summary.services.Contains(key_)) continue;
      __builtin_prefetch(root.elements.get());
      roots[root_count++] = &root;
    }
    for (const RuleSet::Node* const root : std::span(roots).first(root_count)) SearchNode(*root);
    return {match_.id, match_.deny, visit_count_ + own_groups_.visit_count() + shared_groups_.visit_count()};
  }

 private:
  // Which address groups contain the remote address. They are asked one by one until a few have not; listing all
  // that do can take tens of microseconds.
  class GroupLookup {
   public:
    explicit GroupLookup(const AddressGroups& groups) : groups_(groups) {}

    bool HasCandidateBetween(const IpAddress& address, uint64_t first, uint64_t last) {
      return mismatch_count_ < kMaxMismatchCount || GetCandidates(address).HasNumberBetween(first, last);
    }
    // Null while the groups are asked one by one.
    const GroupSet* FindCandidates(const IpAddress& address) {
      return mismatch_count_ < kMaxMismatchCount ? nullptr : &GetCandidates(address);
    }

    bool Matches(const IpAddress& address, uint64_t group, bool is_deny_rule) {
      if (std::exchange(last_group_, group) != group) {
        const bool is_candidate = HasCandidateBetween(address, group, group);
        const AddressSet* const addresses = is_candidate ? groups_.GetAddresses(group) : nullptr;
        is_missing_ = is_candidate && addresses == nullptr;
        is_member_ = addresses != nullptr && addresses->Contains(address);
        mismatch_count_ += is_member_ ? 0 : 1;
      }
      // The controller never commits a dangling reference. Should one arrive, fail closed.
      return is_member_ || (is_missing_ && is_deny_rule);
    }

    uint32_t visit_count() const { return visit_count_; }

   private:
    static constexpr int kMaxMismatchCount = 4;

    const GroupSet& GetCandidates(const IpAddress& address) {
      if (!candidates_) candidates_ = groups_.FindCandidates(address, visit_count_);
      return *candidates_;
    }

    const AddressGroups& groups_;
    uint64_t last_group_ = 0;  // Consecutive rules often name the same group. The next two describe it.
    bool is_missing_ = false;
    bool is_member_ = false;
    int mismatch_count_ = 0;
    uint32_t visit_count_ = 0;
    std::shared_ptr<const GroupSet> candidates_;
  };

  static const ServiceNode* Descend(const ServiceNode& node, uint32_t key) {
    const ServiceNode* const next = node.descendants[(key >> node.digit_shift) % kDigitValueCount];
    if (next == nullptr) return nullptr;
    __builtin_prefetch(next);
    __builtin_prefetch(static_cast<const void*>(&next->descendants[kDigitValueCount / 2]));
    __builtin_prefetch(&next->digit_shift);
    __builtin_prefetch(&next->rules.root().summary);
    return next;
  }

  [[gnu::always_inline]] void SearchNode(const RuleSet::Node& node) {
    if (!node.is_leaf()) return SearchChildren(node);
    // Which rules cover the service is unpredictable, so that test has no branch.
    uint32_t candidates = 0;
    for (const CompiledRule* rule = node.items().data() + node.count; rule-- != node.items().data();) {
      candidates += candidates + uint32_t{rule->services.Contains(key_)};
    }
    visit_count_ += node.count;
    for (; candidates != 0; candidates &= candidates - 1) {
      const CompiledRule& rule = node.items()[std::countr_zero(candidates)];
      if (!MayHaveLocalGroup(rule.security_group) || rule.GetPrecedence() >= precedence_ || !MatchesRemote(rule) ||
          !HasNumberBetween(query_.local_port.security_groups, rule.security_group, rule.security_group)) {
        continue;
      }
      precedence_ = rule.GetPrecedence();
      match_ = {rule.id, rule.deny};
    }
  }

  static size_t GetFilterIndex(SecurityGroupId group) {
    return ToNumber(group) * kFibonacciMultiplier >> (64 - kFilterBits);
  }

  bool MayHaveLocalGroup(SecurityGroupId group) const {
    return local_filter_ ? (*local_filter_)[GetFilterIndex(group)]
                         : (GetSecurityGroupBit(group) & query_.local_port.security_group_mask) != 0;
  }

  [[gnu::noinline]] void SearchChildren(const RuleSet::Node& node) {
    visit_count_ += kVisitsPerSummary * node.count;
    if (visit_count_ > kMinFilterVisitCount && !local_filter_) {
      local_filter_ = std::make_unique<std::bitset<1 << kFilterBits>>();
      for (const SecurityGroupId group : query_.local_port.security_groups) local_filter_->set(GetFilterIndex(group));
    }
    absl::InlinedVector<const RuleSet::Node*, RuleSet::kInnerCapacity> candidates;
    for (const RuleSet::Node& child : node.children()) {
      if (!CanMatch(child.summary)) continue;
      candidates.push_back(&child);
      if (child.summary.precedence < candidates.front()->summary.precedence) {
        std::swap(candidates.front(), candidates.back());
      }
    }
    for (const RuleSet::Node* const child : candidates) {
      if (child->summary.precedence < precedence_ && CanMatchGroups(child->summary)) SearchNode(*child);
    }
  }

  bool CanMatch(const RuleSummary& rules) const {
    return rules.services.Contains(key_) && (rules.security_group_mask & query_.local_port.security_group_mask) != 0 &&
           (rules.remote_mask != RuleSummary::GetRemoteBit(Rule::Remote::kPrefix) ||
            (address_ >= rules.remote_first && address_ <= rules.remote_last));
  }

  static const GroupSet& GetGroupSet(const Port& port, GroupSet& cached) {
    if (cached.word_count() == 0) {
      for (const SecurityGroupId group : port.security_groups) cached.Add(ToNumber(group));
    }
    return cached;
  }

  bool Intersects(const GroupSet& one, const GroupSet& other) {
    visit_count_ += std::min(one.word_count(), other.word_count());
    return one.Intersects(other);
  }

  bool CanMatchGroups(const RuleSummary& rules) {
    if (!HasNumberBetween(query_.local_port.security_groups, rules.first_security_group, rules.last_security_group)) {
      return false;
    }
    if (rules.groups && rules.groups->local &&
        !Intersects(*rules.groups->local, GetGroupSet(query_.local_port, local_groups_))) {
      return false;
    }
    const uint64_t first = absl::Uint128Low64(rules.remote_first);
    const uint64_t last = absl::Uint128Low64(rules.remote_last);
    const GroupSet* const named = rules.groups && rules.groups->remote ? &*rules.groups->remote : nullptr;
    const auto can_match_address = [&](GroupLookup& lookup) {
      const GroupSet* const candidates = lookup.FindCandidates(query_.remote_address);
      return !candidates || (named ? Intersects(*named, *candidates) : candidates->HasNumberBetween(first, last));
    };
    switch (rules.remote_mask) {
      case RuleSummary::GetRemoteBit(Rule::Remote::kSecurityGroup):
        return named ? Intersects(*named, GetGroupSet(query_.remote_port, remote_groups_))
                     : HasNumberBetween(query_.remote_port.security_groups, SecurityGroupId{first},
                                        SecurityGroupId{last});
      case RuleSummary::GetRemoteBit(Rule::Remote::kAddressGroup):
        return can_match_address(own_groups_);
      case RuleSummary::GetRemoteBit(Rule::Remote::kSharedAddressGroup):
        return can_match_address(shared_groups_);
      default:
        return true;
    }
  }

  bool MatchesRemote(const CompiledRule& rule) {
    const uint64_t group = absl::Uint128Low64(rule.remote_first);
    switch (rule.remote) {
      case Rule::Remote::kAny:
        return true;
      case Rule::Remote::kPrefix:
        return ((address_ ^ rule.remote_first) >> rule.host_bit_count) == 0;
      case Rule::Remote::kSecurityGroup:
        return HasNumberBetween(query_.remote_port.security_groups, SecurityGroupId{group}, SecurityGroupId{group});
      case Rule::Remote::kAddressGroup:
        return own_groups_.Matches(query_.remote_address, group, rule.deny);
      case Rule::Remote::kSharedAddressGroup:
        return shared_groups_.Matches(query_.remote_address, group, rule.deny);
    }
    return false;
  }

  const RuleQuery& query_;
  const uint32_t key_;
  const absl::uint128 address_;
  absl::uint128 precedence_ = absl::Uint128Max();  // Of `match_`.
  RuleMatch match_;
  uint32_t visit_count_ = 0;
  std::unique_ptr<std::bitset<1 << kFilterBits>> local_filter_;
  GroupSet local_groups_;  // These two are empty until needed.
  GroupSet remote_groups_;
  GroupLookup own_groups_;
  GroupLookup shared_groups_;
};

}  // namespace

RuleMatch Classifier::FindMatch(const RuleQuery& query, const AddressGroups& own_groups,
                                const AddressGroups& shared_groups) const {
  return RuleSearch(query, own_groups, shared_groups).SearchTrie(root_.get());
}

}  // namespace epochwall::policy
