#include "protocol/policy/address_set.h"

#include <bit>
#include <limits>

namespace epochwall::policy {
namespace {

// A smaller set is searched about as quickly.
constexpr size_t kMinCachedMemberCount = 64;

template <typename Integer>
AddressRange<Integer> ToRange(const IpPrefix& prefix) {
  const auto first = static_cast<Integer>(prefix.address.ToInteger());
  if (prefix.length == std::numeric_limits<Integer>::digits) return {first, first};
  return {first, first | std::numeric_limits<Integer>::max() >> prefix.length};
}

template <typename Integer>
IpPrefix ToPrefix(IpFamily family, const AddressRange<Integer>& range) {
  const absl::uint128 host_mask = range.first ^ range.last;
  const int length = std::numeric_limits<Integer>::digits - std::countr_one(absl::Uint128Low64(host_mask)) -
                     std::countr_one(absl::Uint128High64(host_mask));
  return {IpAddress::FromInteger(family, range.first), static_cast<uint8_t>(length)};
}

template <typename Integer>
bool VisitFamilyFrom(const AddressSet::Members<Integer>& members, const IpPrefix& first,
                     absl::FunctionRef<bool(const IpPrefix&)> visit) {
  return members.VisitFrom(ToRange<Integer>(first), [&](const AddressRange<Integer>& range) {
    return visit(ToPrefix(first.address.family, range));
  });
}

template <typename Integer>
bool VisitOverlapsInFamily(const AddressSet::Members<Integer>& members, const IpPrefix& prefix,
                           absl::FunctionRef<bool(const IpPrefix&)> visit) {
  const AddressRange<Integer> range = ToRange<Integer>(prefix);
  bool is_stopped = SearchRanges(members.root(), range.first, [&](const AddressRange<Integer>& member) {
    return member < range && !visit(ToPrefix(prefix.address.family, member));
  });
  members.VisitFrom(range, [&](const AddressRange<Integer>& member) {
    if (is_stopped || member.first > range.last) return false;
    is_stopped = !visit(ToPrefix(prefix.address.family, member));
    return true;
  });
  return !is_stopped;
}

// Whether `members` covers each of `ranges` that is a member of `other`.
template <typename Integer>
bool CoversAll(const AddressSet::Members<Integer>& members, const AddressSet::Members<Integer>& other,
               const std::vector<AddressRange<Integer>>& ranges, WorkBudget& budget) {
  // `ranges` is sorted, so no member is visited twice.
  std::optional<Integer> covered_last;
  return std::ranges::all_of(ranges, [&](const AddressRange<Integer>& range) {
    if (covered_last && range.last <= *covered_last) return true;
    if (other.Find(range) == nullptr) return true;
    Integer uncovered = range.first;
    return SearchRanges(members.root(), uncovered, [&](const AddressRange<Integer>& member) {
      budget.ChargeVisits(1);
      covered_last = member.last;
      uncovered = member.last + 1;
      return member.last >= range.last;
    });
  });
}

}  // namespace

void AddressSetEdit::AddPrefix(const IpPrefix& prefix, bool is_removal) {
  if (prefix.address.family == IpFamily::kV4) {
    (is_removal ? v4.removed : v4.added).push_back(ToRange<uint32_t>(prefix));
  } else {
    (is_removal ? v6.removed : v6.added).push_back(ToRange<absl::uint128>(prefix));
  }
}

bool AddressSetEdit::TryMerge(const AddressSetEdit& later) {
  if ((!v4.added.empty() && !later.v4.removed.empty()) || (!v6.added.empty() && !later.v6.removed.empty()))
    return false;
  v4.Append(later.v4);
  v6.Append(later.v6);
  return true;
}

bool AddressSet::Search(const IpAddress& address) const {
  const auto accept = [](const auto& /*member*/) { return true; };
  return address.family == IpFamily::kV4 ? SearchRanges(v4_.root(), static_cast<uint32_t>(address.low), accept)
                                         : SearchRanges(v6_.root(), address.ToInteger(), accept);
}

void AddressSet::Update(AddressSetEdit& edit) {
  edit.v4.ApplyTo(v4_);
  edit.v6.ApplyTo(v6_);
  v4_cache_.reset();
}

void AddressSet::EnableLookupCache() {
  if (v4_.size() >= kMinCachedMemberCount) v4_cache_ = std::make_shared<LookupCache>(v4_.size());
}

bool AddressSet::HasSameCoverage(const AddressSet& previous, const AddressSetEdit& edit, WorkBudget& budget) const {
  return CoversAll(previous.v4_, v4_, edit.v4.added, budget) && CoversAll(previous.v6_, v6_, edit.v6.added, budget) &&
         CoversAll(v4_, previous.v4_, edit.v4.removed, budget) && CoversAll(v6_, previous.v6_, edit.v6.removed, budget);
}

bool AddressSet::VisitMembersFrom(const IpPrefix& first, absl::FunctionRef<bool(const IpPrefix&)> visit) const {
  if (first.address.family == IpFamily::kV6) return VisitFamilyFrom<absl::uint128>(v6_, first, visit);
  return VisitFamilyFrom<uint32_t>(v4_, first, visit) && VisitFamilyFrom<absl::uint128>(v6_, {{IpFamily::kV6}}, visit);
}

bool AddressSet::VisitOverlappingMembers(const IpPrefix& prefix, absl::FunctionRef<bool(const IpPrefix&)> visit) const {
  return prefix.address.family == IpFamily::kV4 ? VisitOverlapsInFamily<uint32_t>(v4_, prefix, visit)
                                                : VisitOverlapsInFamily<absl::uint128>(v6_, prefix, visit);
}

}  // namespace epochwall::policy
