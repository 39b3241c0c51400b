#include <bit>

#include "protocol/policy/classifier.h"
#include "protocol/policy/classifier_nodes.h"

namespace epochwall::policy {
namespace {

using Rules = std::span<const CompiledRule>;

constexpr size_t kMinLeafCountForGroups = 6;
constexpr size_t kMaxGroupWordCount = 512;

// The rule belongs to the node that spans this many bits of the key.
int GetNodeBitCount(ServiceRange services) {
  const auto bit_count = static_cast<int>(std::bit_width((services.first ^ services.last) | 1));
  return (bit_count + kDigitBits - 1) / kDigitBits * kDigitBits;
}

uint32_t GetPosition(ServiceRange services) {
  const int bit_count = GetNodeBitCount(services);
  const uint32_t node_key = services.first >> bit_count << bit_count;
  const uint32_t depth = (kTrieKeyBits - bit_count) / kDigitBits;
  // Ranges that cross the same boundary overlap, so the hull of any subset of them has no gap.
  const int uncrossed_bit_count = static_cast<int>(std::bit_width((services.first ^ services.last) >> 1));
  const uint32_t boundary = services.last >> uncrossed_bit_count << uncrossed_bit_count;
  const uint32_t digit = (boundary >> (bit_count - kDigitBits)) % kDigitValueCount;
  return node_key / kDigitValueCount << 8 | depth << 5 | uint32_t{services.first != services.last} << 4 | digit;
}

CompiledRule CompileRule(const Rule& rule) {
  const ServiceRange range = GetServiceRange(rule);
  const ServiceRange services{MakeTrieKey(rule.direction, rule.family, range.first),
                              MakeTrieKey(rule.direction, rule.family, range.last)};
  CompiledRule compiled{.position = GetPosition(services),
                        .services = services,
                        .priority = rule.priority,
                        .remote = rule.remote,
                        .host_bit_count = 0,
                        .deny = rule.deny,
                        .security_group = rule.security_group,
                        .id = rule.id,
                        .remote_first = rule.remote_group};
  if (rule.remote == Rule::Remote::kPrefix && rule.remote_prefix.length == 0) compiled.remote = Rule::Remote::kAny;
  if (compiled.remote == Rule::Remote::kPrefix) {
    compiled.host_bit_count = GetBitCount(rule.family) - rule.remote_prefix.length;
    compiled.remote_first = rule.remote_prefix.address.ToInteger();
  }
  return compiled;
}

std::vector<CompiledRule> CompileRules(std::span<const Rule> rules) {
  std::vector<CompiledRule> compiled(rules.size());
  std::ranges::transform(rules, compiled.begin(), CompileRule);
  SortAndDeduplicate(compiled);
  return compiled;
}

void AddGroups(const RuleSet::Node& node, RuleGroups& groups) {
  if (node.summary.groups) {
    for (const auto set : {&RuleGroups::local, &RuleGroups::remote}) {
      const std::optional<GroupSet>& added = *node.summary.groups.*set;
      if (!added) (groups.*set).reset();
      if (added && groups.*set) (groups.*set)->AddAll(*added);
    }
  } else if (node.is_leaf()) {
    for (const CompiledRule& rule : node.items()) {
      const bool names_group = rule.remote != Rule::Remote::kAny && rule.remote != Rule::Remote::kPrefix;
      if (groups.local) groups.local->Add(ToNumber(rule.security_group));
      if (groups.remote && names_group) groups.remote->Add(absl::Uint128Low64(rule.remote_first));
    }
  } else {
    for (const RuleSet::Node& child : node.children()) AddGroups(child, groups);
  }
}

// Skips a `node` that has no rules and one child.
const ServiceNode* CompressPath(const ServiceNode* node) {
  if (node == nullptr || !node->rules.empty() ||
      std::ranges::count(node->descendants, nullptr) != kDigitValueCount - 1) {
    return node;
  }
  return *std::ranges::find_if(node->descendants, [](const ServiceNode* descendant) { return descendant != nullptr; });
}

// `node` spans `bit_count` bits of the key. It and the result are null if they have no rules.
std::shared_ptr<const ServiceNode> UpdateNode(const ServiceNode* node, int bit_count, Rules removed, Rules added) {
  const auto updated = node ? std::make_shared<ServiceNode>(*node) : std::make_shared<ServiceNode>();
  const auto is_in_node = [&](const CompiledRule& rule) { return GetNodeBitCount(rule.services) == bit_count; };
  updated->rules.Update(TakeWhile(removed, is_in_node), TakeWhile(added, is_in_node));

  const int child_bit_count = bit_count - kDigitBits;
  for (uint32_t digit = 0; !removed.empty() || !added.empty(); ++digit) {
    const auto is_in_child = [&](const CompiledRule& rule) {
      return (rule.services.first >> child_bit_count) % kDigitValueCount == digit;
    };
    const Rules child_removed = TakeWhile(removed, is_in_child);
    const Rules child_added = TakeWhile(added, is_in_child);
    if (child_removed.empty() && child_added.empty()) continue;
    updated->children.resize(kDigitValueCount);
    updated->children[digit] = UpdateNode(updated->children[digit].get(), child_bit_count, child_removed, child_added);
    updated->descendants[digit] = CompressPath(updated->children[digit].get());
  }
  updated->digit_shift = child_bit_count;
  if (std::ranges::count(updated->children, nullptr) == kDigitValueCount) updated->children.clear();
  return updated->children.empty() && updated->rules.empty() ? nullptr : updated;
}

}  // namespace

template <typename Node>
void RuleSummary::AddInnerNode(const Node& node) {
  if (node.height == 1 && node.count < kMinLeafCountForGroups) return;
  RuleGroups collected;
  AddGroups(node, collected);
  for (std::optional<GroupSet>* const set : {&collected.local, &collected.remote}) {
    if (*set) (*set)->Normalize();
    if (*set && (*set)->word_count() > kMaxGroupWordCount) set->reset();
  }
  groups = std::make_shared<const RuleGroups>(std::move(collected));
}

void Classifier::Update(std::span<const Rule> removed, std::span<const Rule> added) {
  if (removed.empty() && added.empty()) return;
  root_ = UpdateNode(root_.get(), kTrieKeyBits, CompileRules(removed), CompileRules(added));
}

}  // namespace epochwall::policy
