#include "protocol/policy/address_groups.h"

#include <array>
#include <mutex>

namespace epochwall::policy {
namespace {

constexpr size_t kMaxSmallUnindexedCount = 32;
// An edit of an indexed group reads all of its members, which takes about 30 us at this size.
constexpr size_t kMaxIndexedMemberCount = 8192;
// In the unit of RuleMatch::visit_count.
constexpr size_t kVisitsPerLookup = 16;
constexpr size_t kVisitsPerCandidate = 4;

template <typename Entry, typename Members>
std::vector<Entry> ListOutermostMembers(uint64_t group, const Members& members) {
  std::vector<Entry> entries;
  entries.reserve(members.size());
  members.VisitAll([&](const auto& member) {
    if (entries.empty() || member.first > entries.back().last) entries.push_back({member, group});
  });
  return entries;
}

template <typename Entry, typename Members>
void AddIndexChanges(uint64_t group, const Members& before, const Members& after, SetEdit<Entry>& edit) {
  const std::vector<Entry> old_entries = ListOutermostMembers<Entry>(group, before);
  const std::vector<Entry> entries = ListOutermostMembers<Entry>(group, after);
  std::ranges::set_difference(old_entries, entries, std::back_inserter(edit.removed), std::less());
  std::ranges::set_difference(entries, old_entries, std::back_inserter(edit.added), std::less());
}

// Returns null if the group does not exist afterwards. Sets `differs`, unless it is set, if a lookup may differ.
// Unless `ports` is null, only their addresses are looked up.
std::shared_ptr<AddressSet> EditAddresses(const AddressSet* current, AddressGroupEdit& edit, const PortFilter* ports,
                                          bool& differs, WorkBudget& budget) {
  differs |= current ? edit.deletes_first : !edit.steps.empty();
  if (edit.steps.empty()) return nullptr;
  auto addresses = std::make_shared<AddressSet>(current && !edit.deletes_first ? *current : AddressSet());
  for (AddressSetEdit& step : edit.steps) {
    const AddressSet previous = *addresses;  // NOLINT(performance-unnecessary-copy-initialization): it changes next.
    addresses->Update(step);
    differs = differs || ((!ports || ports->MayMatch(step)) && !addresses->HasSameCoverage(previous, step, budget));
    step = {};
  }
  return addresses;
}

size_t GetMemberCount(const AddressGroup& group) { return group.addresses ? group.addresses->size() : 0; }

}  // namespace

// An address can be in thousands of groups, and the same few addresses open most connections.
struct AddressGroups::CandidateCache {
  std::mutex mutex;
  std::array<std::pair<IpAddress, std::shared_ptr<const GroupSet>>, 127> cells;
};

std::shared_ptr<const GroupSet> AddressGroups::FindCandidates(const IpAddress& address, uint32_t& visit_count) const {
  const auto compute = [&] { return std::make_shared<const GroupSet>(ComputeCandidates(address, visit_count)); };
  if (!candidate_cache_) return compute();
  const std::lock_guard lock(candidate_cache_->mutex);
  auto& [cached_address, candidates] = candidate_cache_->cells[address.low % candidate_cache_->cells.size()];
  if (std::exchange(cached_address, address) != address || !candidates) candidates = compute();
  return candidates;
}

GroupSet AddressGroups::ComputeCandidates(const IpAddress& address, uint32_t& visit_count) const {
  GroupSet numbers;
  unindexed_groups_.VisitAll([&](const auto& group) {
    if (!group.second || group.second->Contains(address)) numbers.Add(group.first);
  });
  const auto add_group = [&](const auto& entry) {
    numbers.Add(entry.group);
    visit_count += kVisitsPerCandidate;
    return false;
  };
  if (address.family == IpFamily::kV4) {
    SearchRanges(v4_index_.root(), static_cast<uint32_t>(address.low), add_group);
  } else {
    SearchRanges(v6_index_.root(), address.ToInteger(), add_group);
  }
  numbers.Normalize();
  visit_count += kVisitsPerLookup * unindexed_groups_.size();
  return numbers;
}

bool AddressGroups::Apply(Edits edits, ScopeId scope, const PortFilter& ports, bool classifies, WorkBudget& budget) {
  if (edits.empty()) return false;
  std::vector<uint64_t> numbers;
  std::vector<std::pair<uint64_t, AddressGroup>> groups;
  std::vector<std::pair<uint64_t, const AddressSet*>> unindexed_groups;
  SetEdit<IndexEntry<uint32_t>> v4_edit;
  SetEdit<IndexEntry<absl::uint128>> v6_edit;
  size_t unindexed_count = unindexed_groups_.size();
  const AddressSet empty;
  bool changed = false;
  for (auto& [number, edit] : edits) {
    const auto* const found = groups_.Find(number);
    const AddressGroup old_group = found ? found->second : AddressGroup();
    AddressGroup group = old_group;
    group.rule_count += edit.rule_count_difference;
    if (classifies && found && !group.is_indexed) --unindexed_count;
    if (edit.deletes_first || !edit.steps.empty()) {
      const bool is_shared = number == ToNumber(scope);
      const bool is_relevant = group.rule_count > 0 || is_shared;
      bool differs = changed || !is_relevant;
      const std::shared_ptr<AddressSet> addresses =
          EditAddresses(group.addresses.get(), edit, is_shared ? nullptr : &ports, differs, budget);
      changed |= differs && is_relevant;
      group.addresses = addresses;
      group.is_indexed = addresses && addresses->size() <= kMaxIndexedMemberCount &&
                         (group.is_indexed || unindexed_count >= kMaxSmallUnindexedCount);
      if (classifies && addresses && !group.is_indexed) addresses->EnableLookupCache();
      member_count_ = member_count_ + GetMemberCount(group) - GetMemberCount(old_group);

      const AddressSet& before = old_group.is_indexed ? *old_group.addresses : empty;
      const AddressSet& after = group.is_indexed ? *group.addresses : empty;
      budget.ChargeVisits(before.size() + after.size());
      AddIndexChanges(number, before.v4(), after.v4(), v4_edit);
      AddIndexChanges(number, before.v6(), after.v6(), v6_edit);
    }
    numbers.push_back(number);
    if (group.rule_count == 0 && !group.addresses) continue;
    if (classifies && !group.is_indexed) {
      unindexed_groups.emplace_back(number, group.addresses.get());
      ++unindexed_count;
    }
    groups.emplace_back(number, std::move(group));
  }
  budget.ChargeChanges(v4_edit.size() + v6_edit.size());
  groups_.Update(numbers, groups);
  unindexed_groups_.Update(numbers, unindexed_groups);
  v4_edit.ApplyTo(v4_index_);
  v6_edit.ApplyTo(v6_index_);
  candidate_cache_ = v4_index_.empty() && v6_index_.empty() ? nullptr : std::make_shared<CandidateCache>();
  return changed;
}

void AddressGroups::LinkGroup(uint64_t number, std::shared_ptr<const AddressSet> addresses) {
  std::pair<uint64_t, AddressGroup> group = *groups_.Find(number);
  if (group.second.addresses == addresses) return;
  const std::pair unindexed_group(number, addresses.get());
  group.second.addresses = std::move(addresses);
  groups_.Update({}, {&group, 1});
  unindexed_groups_.Update({}, {&unindexed_group, 1});
}

}  // namespace epochwall::policy
