#include "protocol/policy/port_filter.h"

namespace epochwall::policy {
namespace {

uint64_t GetBlock(const IpAddress& address) {
  return (address.family == IpFamily::kV4 ? address.low : address.high) >> 16;
}

}  // namespace

void PortFilter::AddPort(const Port& port) {
  for (const SecurityGroupId group : port.security_groups) security_groups_.set(GetIndex(ToNumber(group)));
  for (const IpPrefix& prefix : port.addresses) {
    const uint64_t block = GetBlock(prefix.address);
    block == GetBlock(prefix.GetLastAddress()) ? blocks_.set(GetIndex(block)) : blocks_.set();
  }
}

bool PortFilter::MayMatch(const Rule& rule) const {
  if (!security_groups_[GetIndex(ToNumber(rule.security_group))]) return false;
  if (rule.remote == Rule::Remote::kSecurityGroup) return security_groups_[GetIndex(rule.remote_group)];
  return rule.remote != Rule::Remote::kPrefix ||
         MayOwnAddressBetween(rule.remote_prefix.address, rule.remote_prefix.GetLastAddress());
}

bool PortFilter::MayMatch(const AddressSetEdit& edit) const {
  const auto may_match = [&](IpFamily family, const auto& changes) {
    const auto may_own = [&](const auto& range) {
      return MayOwnAddressBetween(IpAddress::FromInteger(family, range.first),
                                  IpAddress::FromInteger(family, range.last));
    };
    return std::ranges::any_of(changes.removed, may_own) || std::ranges::any_of(changes.added, may_own);
  };
  return may_match(IpFamily::kV4, edit.v4) || may_match(IpFamily::kV6, edit.v6);
}

bool PortFilter::MayOwnAddressBetween(const IpAddress& first, const IpAddress& last) const {
  return matches_any_address_ || GetBlock(first) != GetBlock(last) || blocks_[GetIndex(GetBlock(first))];
}

}  // namespace epochwall::policy
