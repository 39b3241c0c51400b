#include "protocol/policy/address_set.h"

#include "absl/container/flat_hash_set.h"

namespace epochwall::policy {
namespace {

template <typename Integer>
Integer GetHostMask(int length) {
  return length == std::numeric_limits<Integer>::digits ? Integer{0} : std::numeric_limits<Integer>::max() >> length;
}

template <typename Integer>
std::pair<Integer, uint8_t> ToMember(const IpPrefix& prefix) {
  return {static_cast<Integer>(prefix.address.ToInteger()), prefix.length};
}

template <typename Integer>
Integer GetLast(const std::pair<Integer, uint8_t>& member) {
  return member.first | GetHostMask<Integer>(member.second);
}

template <typename Integer>
bool VisitFamilyFrom(const PrefixSet<Integer>& set, const IpPrefix& first,
                     absl::FunctionRef<bool(const IpPrefix&)> visit) {
  return std::all_of(set.members().lower_bound(ToMember<Integer>(first)), set.members().end(), [&](const auto& member) {
    return visit({IpAddress::FromInteger(first.address.family, member.first), member.second});
  });
}

}  // namespace

template <typename Integer>
bool PrefixSet<Integer>::Add(const IpPrefix& prefix) {
  const Member member = ToMember<Integer>(prefix);
  members_.insert(members_.end(), member);  // The hint is right for snapshots.
  return coverage_.Insert({member.first, GetLast(member)});
}

template <typename Integer>
bool PrefixSet<Integer>::Remove(const IpPrefix& prefix) {
  const Member member = ToMember<Integer>(prefix);
  auto inner = members_.find(member);
  if (inner == members_.end()) return false;
  inner = members_.erase(inner);
  if (HasEnclosingMember(member)) return false;

  // Uncover the gaps between the members inside the prefix.
  const Integer last = GetLast(member);
  Integer gap_first = member.first;
  bool changed = false;
  for (; inner != members_.end() && inner->first <= last; ++inner) {
    if (inner->first < gap_first) continue;
    if (inner->first > gap_first) {
      coverage_.Erase({gap_first, inner->first - 1});
      changed = true;
    }
    if (GetLast(*inner) == last) return changed;
    gap_first = GetLast(*inner) + 1;
  }
  coverage_.Erase({gap_first, last});
  return true;
}

template <typename Integer>
bool PrefixSet<Integer>::HasEnclosingMember(const Member& member) const {
  // An enclosing member lies within the same merged interval, which usually rules out every shorter length at once.
  const auto interval = *coverage_.Find(member.first);
  for (int length = member.second - 1; length >= 0; --length) {
    const Member candidate(member.first & ~GetHostMask<Integer>(length), length);
    if (candidate.first < interval.first || GetLast(candidate) > interval.last) return false;
    if (members_.contains(candidate)) return true;
  }
  return false;
}

template <typename Integer>
size_t PrefixSet<Integer>::CountMembersWithin(const IpPrefix& prefix, size_t limit) const {
  const Member member = ToMember<Integer>(prefix);
  const Integer last = GetLast(member);
  if (member.first == last) return 0;
  size_t count = 0;
  for (auto inner = members_.upper_bound(member); inner != members_.end() && inner->first <= last && count < limit;
       ++inner) {
    ++count;
  }
  return count;
}

bool AddressSet::Search(const IpAddress& address) const {
  return address.family == IpFamily::kV4 ? v4_.coverage().Find(static_cast<uint32_t>(address.low)) != nullptr
                                         : v6_.coverage().Find(address.ToInteger()) != nullptr;
}

bool AddressSet::Update(std::span<const IpPrefix> removed, std::span<const IpPrefix> added) {
  // Adding first means that coverage only grows and then only shrinks, so any step's change is a net change.
  bool changed = false;
  for (const IpPrefix& prefix : added) {
    changed |= prefix.address.family == IpFamily::kV4 ? v4_.Add(prefix) : v6_.Add(prefix);
  }
  absl::flat_hash_set<IpPrefix> kept;
  if (!removed.empty()) kept.insert(added.begin(), added.end());
  for (const IpPrefix& prefix : removed) {
    if (kept.contains(prefix)) continue;
    changed |= prefix.address.family == IpFamily::kV4 ? v4_.Remove(prefix) : v6_.Remove(prefix);
  }
  v4_cache_.Reset(v4_.members().size() < kMinCachedMemberCount ? 0 : v4_.members().size());
  return changed;
}

size_t AddressSet::EstimateWork(std::span<const IpPrefix> prefixes, size_t limit) const {
  size_t work = prefixes.size();
  for (const IpPrefix& prefix : prefixes) {
    if (work >= limit) break;
    work += prefix.address.family == IpFamily::kV4 ? v4_.CountMembersWithin(prefix, limit)
                                                   : v6_.CountMembersWithin(prefix, limit);
  }
  return work;
}

bool AddressSet::VisitMembersFrom(const IpPrefix& first, absl::FunctionRef<bool(const IpPrefix&)> visit) const {
  if (first.address.family == IpFamily::kV6) return VisitFamilyFrom(v6_, first, visit);
  return VisitFamilyFrom(v4_, first, visit) && VisitFamilyFrom(v6_, {{IpFamily::kV6}}, visit);
}

std::vector<std::pair<IpAddress, IpAddress>> AddressSet::ListIntervals() const {
  std::vector<std::pair<IpAddress, IpAddress>> intervals;
  for (const auto& [first, last] : v4_.coverage().ListIntervals()) {
    intervals.emplace_back(IpAddress::FromV4(first), IpAddress::FromV4(last));
  }
  for (const auto& [first, last] : v6_.coverage().ListIntervals()) {
    intervals.emplace_back(IpAddress::FromInteger(IpFamily::kV6, first), IpAddress::FromInteger(IpFamily::kV6, last));
  }
  return intervals;
}

}  // namespace epochwall::policy
